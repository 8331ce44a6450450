# PnetCDF's Fortran calls bypassed the redirection

**Found** by a model, as a tester. `NF_CLOBBER` kept the old values, and destroyed a local file.

**Cause.** A PnetCDF that binds its own symbols never calls the preloaded C functions.

**Fix.** The library also defines the Fortran functions. The C++ names depend on the MPI library and are not defined;
`MPI_File_open` refuses a prefixed name that reaches it from PnetCDF without the redirection, although PnetCDF may have removed
the local file by then. It costs one `dladdr` per open.

**Test.** pnetcdf_symbolic_library_keeps_old_file.
