// Commits the queued writes before a rename, which could otherwise replace a file on a mount with one that lacks them.

#include <stdio.h>

#include "interpose.h"
#include "reentry.h"
#include "write_order.h"

_Thread_local volatile sig_atomic_t call_depth __attribute__((tls_model("initial-exec")));

// A signal handler may call rename(), and must not wait for the locks of the call that it has interrupted.
static void commit_before_rename(void) {
    if (call_depth == 0) commit_queued_writes();
}

DEFINE_WRAPPER(int, rename, (const char *source, const char *target), (source, target), commit_before_rename())
DEFINE_WRAPPER(int, renameat, (int source_directory, const char *source, int target_directory, const char *target),
               (source_directory, source, target_directory, target), commit_before_rename())
DEFINE_WRAPPER(int, renameat2,
               (int source_directory, const char *source, int target_directory, const char *target, unsigned flags),
               (source_directory, source, target_directory, target, flags), commit_before_rename())
