// The preloaded library of mocks.py.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netdb.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define LOAD_ORIGINAL(name) static __typeof__(name) *original; if (!original) original = dlsym(RTLD_NEXT, #name)

int clock_gettime(clockid_t clock, struct timespec *value) {
    LOAD_ORIGINAL(clock_gettime);
    int result = original(clock, value);
    const char *offset = clock == CLOCK_REALTIME ? getenv("MOCK_CLOCK_OFFSET_SECONDS") : NULL;
    if (offset) value->tv_sec += atol(offset);
    return result;
}

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    LOAD_ORIGINAL(getaddrinfo);
    const char *path = getenv("MOCK_RESOLVER_DELAY_FILE");
    if (path && access(path, F_OK) == 0) usleep(5010000);
    return original(host, service, hints, result);
}

// The server makes raw system calls, so read errors need a seccomp filter. Without io_uring it reads with pread.
__attribute__((constructor)) static void inject_read_errors(void) {
    if (!getenv("MOCK_READ_ERROR_OFFSET")) return;
    struct sock_filter instructions[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[3])),
        BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, atoi(getenv("MOCK_READ_ERROR_OFFSET")), 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof instructions / sizeof *instructions, instructions};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) abort();
}
