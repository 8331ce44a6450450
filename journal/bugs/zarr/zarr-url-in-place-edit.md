# A Zarr write at a URL undid an edit in place

**Found by** a model's test with a delayed request.

**Symptom.** A program changed one element of a chunk's file and closed it. A partial Zarr write that had read the chunk before then replaced it.

**Cause.** A file's version was only the epoch of its entry.

**Fix.** The version includes the epoch of the file's time key, which a handle puts before its writes and at its sync. A mount acknowledges further writes for 2 s without
such a put, so no condition holds while the time is [marked as unsynced](../files/killed-writer-keeps-time.md) and recent.

**Cost and limit.** One more lookup for a commit with a condition on a file; a read reuses it. An attached handle's writes are detected only from their exporter's sync on.

**Tests.** `zarr_url_overwrites_in_place_edit` and `zarr_url_overwrites_unsynced_edit`.
