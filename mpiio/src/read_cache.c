#include "read_cache.h"

#include <stdlib.h>
#include <string.h>

#include "file.h"
#include "interpose.h"

static _Atomic uint64_t ordering_call_count;
static bool is_cache_enabled;

// The cache makes HDF5's independent reads about 20 times as fast. The default is off, because a rank that waits for
// another's rename makes no call that could expire the cache. Turn it on for a job whose input files are complete.
// See journal/file-byte-cache.md.
__attribute__((constructor)) static void read_cache_setting(void) {
    const char *value = getenv("EPOCHSTORE_MPIIO_READ_CACHE");
    is_cache_enabled = value && strcmp(value, "1") == 0;
}

void count_ordering_call(char *scope) {
    (void)scope;
    ordering_call_count++;
}

bool prepare_cached_read(pool_file *file) {
    uint64_t call_count = ordering_call_count;
    if (is_cache_enabled && file->cache_version != call_count) {
        epochstore_expire_file_cache(file->data);
        file->cache_version = call_count;
    }
    return is_cache_enabled;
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
