# Another host's append could fall inside an unidentified one

**Found by** a model, by reading.

**Symptom.** An append above 256 pages by an untraceable caller returned its full count, but had another host's bytes in its middle.

**Cause.** Each request was appended at the current end.

**Fix.** The request after a full one must find the end where that one left it. Otherwise it fails with `EINTR`, which the kernel turns into a short count.

**Limit.** A new call after one that ended with a full request looks the same, and gets that `EINTR`. A `writev` of over 256 short buffers has short requests, and can still be divided
(`unidentified_writev_append_is_torn`). The mount receives the same requests for one such call as for consecutive appends of 256 bytes or more. If another host's
append falls between two, the first needs a refusal and the second a success, so no answer is right for both. Refusing would give ordinary appends `EINTR`,
which `stdio` does not repeat. A short count for the first request ends the call, but divides ordinary appends instead.

**Test.** The case `mount_unidentified_append_is_torn`.
