// Commits the queued writes before a rename, which could otherwise replace a file on a mount with one that lacks them.

#include <stdio.h>

#include "interpose.h"
#include "write_order.h"

DEFINE_WRAPPER(int, rename, (const char *source, const char *target), (source, target), commit_queued_writes())
DEFINE_WRAPPER(int, renameat, (int source_directory, const char *source, int target_directory, const char *target),
               (source_directory, source, target_directory, target), commit_queued_writes())
DEFINE_WRAPPER(int, renameat2,
               (int source_directory, const char *source, int target_directory, const char *target, unsigned flags),
               (source_directory, source, target_directory, target, flags), commit_queued_writes())
