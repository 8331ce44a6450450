# An assignment below an unfinished deletion was destroyed

**Found by** a model's test of killed Zarr clients.

**Symptom.** After a killed `delete_dir("field/c")`, an assignment and an append returned, and none of their values was readable.

**Cause.** They looked only for the markers at or above the array's path. Only a direct `set` had a condition on those of its own key.

**Fix.** Every commit of a `ZarrStore` requires the absence of the markers above the keys that it sets, and finishes those that it meets. It omits the ones that its condition
on a node's document or generation key covers.

Removing the generation key in the marker's commit was rejected: its next creation would need a listing of all markers, and a condition on that listing.

**Cost.** One condition per chunk directory of a commit, each of which can add a group.

**Tests.** `zarr_assignment_below_deleted_chunk_directory`.
