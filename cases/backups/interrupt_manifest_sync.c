// Starts a fault before the `fsync` of a directory that has a manifest and whose path contains MOCK_DIRECTORY_INFIX.
// With MOCK_CONTROL_PATH, that disk of block_devices.py fails all later writes. Otherwise the process is killed.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int fsync(int descriptor) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("MOCK_DIRECTORY_INFIX")) &&
        faccessat(descriptor, "manifest", F_OK, 0) == 0) {
        const char *control_path = getenv("MOCK_CONTROL_PATH");
        if (!control_path) kill(getpid(), SIGKILL);
        // `write_mode` is the second field of `struct control`.
        int64_t write_mode = 1;
        if (pwrite(open(control_path, O_WRONLY), &write_mode, sizeof write_mode, sizeof write_mode) < 0) abort();
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(descriptor);
}
