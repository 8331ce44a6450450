// Connects ncmpi_create() to the MPI_File_open that it causes.
#pragma once

// Deletes the file `name` if this thread is rank 0 of an ncmpi_create() that is to replace it.
int delete_clobbered_file(const char *name);

// Refuses a prefixed `name` if `caller` is in PnetCDF, and its call has bypassed this library's functions.
int check_pnetcdf_caller(const char *name, const void *caller);
