# A failed xarray append had stored its records, and its repetition duplicated them

**Found** by a model's test with an outage at each request. `to_zarr(append_dim=...)` raised `UnavailableError`, and `open_zarr` showed the old times `[1, 2]`.
The repetition gave `[1, 2, 3, 3]`.

**Cause.** The shapes had one commit, and xarray's consolidation a later one. Readers use the consolidated shapes, and the next append uses the arrays' own.
Variables without the dimension were also written after the shapes.

**Fix.** The commit of the shapes is the call's last request. The other variables and the full consolidation precede it, and it replaces the arrays' entries
in the consolidated metadata of the group and of its ancestors. Appends to different groups now conflict on the root's document, so that conflict repeats only the
commit. Repeating the whole append would write its values again, and wait 3 s for its own marker.

**Rejected**, by reading. Turning later errors into `OutcomeUnknownError` leaves readers with the old shapes, also after a kill.
A full consolidation inside the commit would conflict with every change of any member.

**Cost.** The consolidated document is read and written once more per append. A failed append may have stored its variables without the dimension, like its attributes.

**Tests.** `test_failed_append_has_added_no_record`, `test_append_to_another_group_repeats_only_the_commit`. Case: `xarray_failed_consolidation_duplicates_append`.
