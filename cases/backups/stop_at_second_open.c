// A preloaded library that stops its process when that opens the file STOP_PATH for the second time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>

int open64(const char *path, int flags, ...) {
    static _Atomic int open_count;
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = flags & O_CREAT ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    if (strcmp(path, getenv("STOP_PATH")) == 0 && ++open_count == 2) {
        raise(SIGSTOP);
    }
    int (*open_file)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    return open_file(path, flags, mode);
}
