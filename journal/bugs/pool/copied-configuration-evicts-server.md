# A copied configuration ended a healthy server

**Found by.** A model, in a test.

**Symptom.** A new host with an unchanged `advertise` registered as the original server, which then exited.

**Cause.** Nothing checked which process answers at the address.

**Fix.** Before it registers, a process asks its advertised address for the process token, and exits if it gets another.

**Rejected.** Requiring its own answer: a host behind address translation may not reach itself.

**Cost and limits.** A start takes 2 s longer if that address drops packets. A copy that starts while the original is
stopped still registers, until the original starts.

**Tests.** Case copied_configuration_evicts_servers.
