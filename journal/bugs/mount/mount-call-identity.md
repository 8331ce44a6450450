# The mount took a request for a part of another call

**Found by.** A model, in a test and by reading.

**Symptom.** A write after a short one was acknowledged and discarded. A core dump contained the buffer of an interrupted
`write`. Writes after an AIO write, and those of 32-bit programs, were torn.

**Cause.** A request continued a call if the offset matched, and the buffer did or either call was unidentified. The call's
descriptor was ignored, and i386 call numbers were read as native ones.

**Fix.** A call is identified only if its descriptor has the request's inode. A request continues it only with the same
number and arguments, and unless the file position shows that it has returned. A read of `/proc` waits out a lack of descriptors or memory. i386 calls are translated.

**Limit.** If a buffer becomes unreadable after the mount has copied it, the call returns a short count, but all of it is stored
(`mount_unmapped_buffer_is_stored`). No fix keeps a call atomic. The kernel ends the call without a message, and returns the sum of the answered
requests. So the mount must store a request before it answers, and learns only after that whether another follows. Removing the surplus afterwards
could erase another host's append, and the mount never learns that there is one.

**Cost.** One more read of `/proc` per request. Writes through a stacked file system with other inode numbers are
unidentified.

**Tests.** `test_write_after_a_short_one_from_the_same_buffer_is_stored`; the cases
`mount_asynchronous_write_after_short_write_is_lost`, `mount_core_dump_gets_write_buffer`,
`mount_write_after_asynchronous_write_is_torn` and `mount_32_bit_append_is_torn`.
