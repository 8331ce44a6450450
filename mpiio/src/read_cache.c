#include "read_cache.h"

#include "file.h"
#include "interpose.h"

static _Atomic uint64_t ordering_call_count;

void count_ordering_call(char *scope) {
    (void)scope;
    ordering_call_count++;
}

void expire_outdated_cache(pool_file *file) {
    uint64_t call_count = ordering_call_count;
    if (file->cache_version == call_count) return;
    epochstore_expire_file_cache(file->data);
    file->cache_version = call_count;
}

// These commit nothing, but show that another rank has sent a message. So do the waits and tests in requests.c.
// clang-format off
INTERPOSE(int, Probe, (int source, int tag, MPI_Comm communicator, MPI_Status *status),
          (source, tag, communicator, status), EXPIRE_CACHES_ON_RETURN())
INTERPOSE(int, Iprobe, (int source, int tag, MPI_Comm communicator, int *flag, MPI_Status *status),
          (source, tag, communicator, flag, status), EXPIRE_CACHES_ON_RETURN())
#if MPI_VERSION >= 4
INTERPOSE(int, Parrived, (MPI_Request request, int partition, int *flag), (request, partition, flag),
          EXPIRE_CACHES_ON_RETURN())
#endif
// clang-format on
