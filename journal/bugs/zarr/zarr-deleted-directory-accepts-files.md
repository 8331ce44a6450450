# A deleted Zarr directory accepted files, and renames out of it

**Found** by a model, in a test, before any release. After a deletion at a URL had stopped at its first commit, a process on a mount still had a directory of that tree open.
It could create files there and move others in, which the later freeing destroyed. It could also move out an array, whose chunks are freed before its document.

**Cause.** A change checked only that its own directory existed.

**Fix.** The detaching commit removes the record of the tree's top. A directory's move requires the records of its old and new ancestors, so it conflicts with that commit.
A file's move between directories and a mount's creation list the detached trees, concurrently with a read that they already made, and look up their ancestors only if there is one.
A file's move [also requires its new ancestors](zarr-deletion-destroys-moved-file.md). A creation has no such condition, which would add each ancestor's group to it. One that overlaps the deletion acts as if it had preceded it.

**Test.** The case `zarr_deleted_directory_accepts_files`.
