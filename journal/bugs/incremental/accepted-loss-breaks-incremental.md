# After an accepted loss, incremental checkpoints were unreadable

**Found by** a model, in a test. Seven of twelve servers returned with old disks. After the deletion of the lost step, some variables of the
retained step and of its successor raised `DataUnreadableError`. The script did not tell wrong values from unreadable ones.

**Cause.** The data is gone. Aggregation rewrote the retained step's small stripes after the disks were copied, and deleted the originals.
Some new stripes had all three fragments on the seven servers. A successor inherits the unreadable elements.

**No wrong value occurred.** Three runs read 360 variables in each of the two steps. In each step 337 were right and 23 were unreadable. The errors named only
holders with old disks, and `status` reported the stripes. A new job restores the arrays from its base in every group, which hides the lost step's writes.
A job that [keeps running](../recovery/accepted-loss-running-clients.md) now does so too.

**No fix exists** for the unreadable variables, because no disk has their fragments. The manual now says that this can affect older data.

**Test.** The case `accepted_loss_leaks_lost_step` postpones aggregation, and then requires every value of both steps. It passed without a change.
