# Release 0.6.0 imported archives that it could not read

**Found by** a model's test with both releases. No release wrote such archives.

**Symptom.** 0.6.0 imported and verified an archive with [narrow tiles](../../narrow-tiles.md), its retention deleted the readable checkpoints, and every get failed.

**Cause.** An import copies stored units without decoding them, and the new methods of the codec had not changed any version in the archive.

**Fix.** The description has version 2, which 0.6.0 refuses before it changes the run. An export that 0.6.0 began keeps its header, and its checkpoint has no narrow tiles.

**Cost.** 0.6.0 also refuses new archives that it could read.

**Test.** `narrow_tiles_keep_archive_version`.
