// Completes the requests of non-blocking collective writes.
#pragma once

#include "transfer.h"

// Collective and non-blocking. Commits this rank's part. Unless that fails, it completes the generalized `request` once
// every rank has done so. A rank whose arguments are invalid takes part with an empty transfer and a null request.
int start_collective_write(file_transfer *transfer, MPI_Request request);

// Calls epochstore_write_file(), and updates the bytes that the pending requests of the same file expect.
int write_spans(pool_file *file, const epochstore_file_span *spans, size_t span_count, const char *data);

// Completes the requests of `communicator`. It waits until every rank has started them.
void finish_requests(MPI_Comm communicator);
