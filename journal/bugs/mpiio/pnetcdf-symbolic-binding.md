# PnetCDF's Fortran calls bypassed the redirection

**Found** by a model, in a test. `NF_CLOBBER` kept the old values, and destroyed a local file.

**Cause.** A PnetCDF that binds its own symbols never calls the preloaded C functions.

**Fix.** The library also defines the Fortran functions. The C++ names depend on the MPI library and are not defined;
`MPI_File_open` refuses a prefixed name that reaches it from PnetCDF without the redirection, although PnetCDF may have removed
the local file by then. It costs one `dladdr` per open.

A second test showed that these functions recursed without end in a module loaded with `RTLD_LOCAL`: the search for PnetCDF's
function started at the caller, now this library. It skips the library's own definitions, and then tries every loaded module.

**Tests.** pnetcdf_symbolic_library_keeps_old_file, pnetcdf_fortran_plugin_crashes.
