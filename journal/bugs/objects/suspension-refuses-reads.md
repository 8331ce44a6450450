# A stall of writes made data unreadable

**Found by.** A model, by reading; reproduced by a model in a test.

**Symptom.** While one file system of every server was frozen, reads failed with `DataUnreadable`.

**Cause.** A suspension refused reads too, whatever had stalled.

**Fix.** A suspended or detached disk serves clients' reads while a probe and those reads succeed.

**Rejected.** Not rebuilding a readable disk: one whose writes hang for long is likely to fail.

**Cost and limits.** `status` still counts its fragments as missing.

**Tests.** Case stalled_writes_make_data_unreadable.
