// Preloaded into one rank, this kills it between its put and its close of the checkpoint at step KILL_STEP.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <epochstore.h>
#include <signal.h>
#include <stdlib.h>

int epochstore_close(epochstore_handle checkpoint) {
    int64_t step;
    if (epochstore_get_step(checkpoint, &step) == EPOCHSTORE_OK && step == atoll(getenv("KILL_STEP"))) raise(SIGKILL);
    int (*close_handle)(epochstore_handle) = dlsym(RTLD_NEXT, "epochstore_close");
    return close_handle(checkpoint);
}
