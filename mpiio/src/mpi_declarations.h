// Every function of the MPI library, with its extensions.

#include <mpi.h>
#ifdef OPEN_MPI
#include <mpi-ext.h>
#endif
