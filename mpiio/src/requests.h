// Completes the requests of non-blocking collective writes.
#pragma once

#include <mpi.h>

// Collective and non-blocking. Completes the generalized `request`, unless that is null, once every rank has called this.
void complete_after_barrier(MPI_Comm communicator, MPI_Request request);

// Completes the requests of `communicator`. Every rank must have started their barriers.
void finish_requests(MPI_Comm communicator);
