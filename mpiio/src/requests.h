// Completes the requests of non-blocking collective writes.
#pragma once

#include "transfer.h"

// Collective and non-blocking. Completes the generalized `request`, unless that is null, once every rank has called this.
// If `deferred_write` has a file, it is written, committed and freed between the barrier and the completion.
void complete_after_barrier(MPI_Comm communicator, MPI_Request request, file_transfer deferred_write);

// Completes the requests of `communicator`. Every rank must have started their barriers.
void finish_requests(MPI_Comm communicator);
