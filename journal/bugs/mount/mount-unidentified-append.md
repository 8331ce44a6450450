# Another host's append could fall inside an unidentified one

**Found by** a model, by reading.

**Symptom.** An append above 256 pages by an untraceable caller returned its full count, but had another host's bytes in its middle.

**Cause.** Each request was appended at the current end.

**Fix.** The request after a full one must find the end where that one left it. Otherwise it fails with `EINTR`, which the kernel turns into a short count.

**Limit.** A new call after one that ended with a full request looks the same, and gets that `EINTR`. A `writev` of over 256 short buffers has short requests, and can still be divided.

**Test.** The case `mount_unidentified_append_is_torn`.
