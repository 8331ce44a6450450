// Preloaded into one rank, this kills it between its put and its start of the commit at step KILL_STEP.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <epochstore.h>
#include <signal.h>
#include <stdlib.h>

int epochstore_start_shared_commit(epochstore_handle checkpoint, int status) {
    int64_t step;
    if (epochstore_get_step(checkpoint, &step) == EPOCHSTORE_OK && step == atoll(getenv("KILL_STEP"))) raise(SIGKILL);
    int (*start_commit)(epochstore_handle, int) = dlsym(RTLD_NEXT, "epochstore_start_shared_commit");
    return start_commit(checkpoint, status);
}
