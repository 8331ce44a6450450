// Connects ncmpi_create() to the MPI_File_open that it causes.
#pragma once

// Deletes the file `name` if this thread is rank 0 of an ncmpi_create() that is to replace it.
int delete_clobbered_file(const char *name);
