// Commits the queued writes before a rename, which could otherwise replace a file on a mount with one that lacks them.

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "interpose.h"
#include "reentry.h"
#include "write_order.h"

_Thread_local volatile sig_atomic_t call_depth __attribute__((tls_model("initial-exec")));

enum { FUSE_MAGIC_NUMBER = 0x65735546 };

// Returns whether `path` may be, or contain, a file with queued writes. It is safe in a signal handler.
static bool may_lack_writes(int directory, const char *path) {
    struct statfs file_system;
    struct stat status;
    int descriptor = openat(directory, path, O_PATH | O_NOFOLLOW | O_CLOEXEC);
    if (descriptor < 0) return errno != ENOENT;
    bool result = fstatfs(descriptor, &file_system) != 0 || file_system.f_type == FUSE_MAGIC_NUMBER;
    if (result && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) result = has_queued_writes(status.st_ino);
    close(descriptor);
    return result;
}

// Returns false and sets errno if `source` may lack queued writes. A signal handler may call rename(), and must not
// wait for the locks of the call that it has interrupted.
static bool commit_before_rename(int source_directory, const char *source) {
    if (call_depth == 0) {
        commit_queued_writes();
    } else if (has_queued_writes(0) && may_lack_writes(source_directory, source)) {
        errno = EBUSY;
        return false;
    }
    return true;
}

DEFINE_WRAPPER(int, rename, (const char *source, const char *target), (source, target),
               if (!commit_before_rename(AT_FDCWD, source)) return -1)
DEFINE_WRAPPER(int, renameat, (int source_directory, const char *source, int target_directory, const char *target),
               (source_directory, source, target_directory, target),
               if (!commit_before_rename(source_directory, source)) return -1)
DEFINE_WRAPPER(int, renameat2,
               (int source_directory, const char *source, int target_directory, const char *target, unsigned flags),
               (source_directory, source, target_directory, target, flags),
               if (!commit_before_rename(source_directory, source)) return -1)
