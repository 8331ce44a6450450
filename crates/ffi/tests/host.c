// Tests that the library leaves the state of its host program alone, and finishes its work at exit.

#define _GNU_SOURCE
#include <errno.h>
#include <fenv.h>
#include <pthread.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include "check.h"

enum { STACK_BYTES = 128 << 10, ELEMENT_COUNT = 2 << 20 };

// The bit patterns of doubles. The second half compresses.
static uint64_t values[ELEMENT_COUNT];

static epochstore_handle open_run(const char *name) {
    epochstore_handle run;
    CHECK_OK(epochstore_open_run(NULL, name, EPOCHSTORE_CREATE, &run));
    return run;
}

static epochstore_handle begin_and_put(epochstore_handle run, int64_t step) {
    epochstore_variable variable = {
        .name = "t", .data_type = EPOCHSTORE_FLOAT64, .dimension_count = 1, .shape = INDEXES(ELEMENT_COUNT)};
    epochstore_handle checkpoint;
    CHECK_OK(epochstore_begin_checkpoint(run, step, NULL, &checkpoint));
    CHECK_OK(epochstore_define(checkpoint, &variable));
    CHECK_OK(epochstore_put(checkpoint, "t", NULL, EPOCHSTORE_FLOAT64, values, sizeof values, 0));
    return checkpoint;
}

// Starts a commit that fails, because another rank has aborted.
static void start_failing_commit(epochstore_handle run, int64_t step) {
    epochstore_handle checkpoint = begin_and_put(run, step), attached;
    char bytes[EPOCHSTORE_EXPORT_BYTES_MAX];
    size_t length;
    CHECK_OK(epochstore_export_checkpoint(checkpoint, bytes, sizeof bytes, &length));
    CHECK_OK(epochstore_attach_checkpoint(run, bytes, length, &attached));
    CHECK_OK(epochstore_abort(attached));
    epochstore_close(attached);
    CHECK_OK(epochstore_start_commit(checkpoint));
}

// The parent must not have opened a run yet.
static void test_background_commits(void) {
    FILE *error_output = tmpfile();
    pid_t child = fork();
    if (child == 0) {
        dup2(fileno(error_output), STDERR_FILENO);
        start_failing_commit(open_run("exit-failure"), 7);
        CHECK_OK(epochstore_start_commit(begin_and_put(open_run("exit"), 1)));
        dup2(fileno(error_output), STDOUT_FILENO);
        printf("buffered output");
        exit(0);
    }
    int child_status;
    char message[1024] = "";
    CHECK(waitpid(child, &child_status, 0) == child && WIFEXITED(child_status) && WEXITSTATUS(child_status) == 1);
    CHECK(pread(fileno(error_output), message, sizeof message - 1, 0) > 0);
    CHECK(strstr(message, "step 7") && strstr(message, "epochstore_abort") && strstr(message, "buffered output"));

    epochstore_handle run = open_run("exit"), checkpoint;
    CHECK(!epochstore_open_checkpoint(run, NULL, &checkpoint) && !epochstore_close(checkpoint));
    start_failing_commit(run, 2);
    CHECK_ERROR(epochstore_close(run), INCOMPLETE, "epochstore_abort");
}

static void *test_thread_state(void *unused) {
    // With every trap enabled, any rounding in any thread of the library would end the process.
    feclearexcept(FE_ALL_EXCEPT);
    fesetround(FE_UPWARD);
    feenableexcept(FE_ALL_EXCEPT);
    int traps = fegetexcept();
    errno = EDOM;
    epochstore_handle run = open_run("host"), checkpoint = begin_and_put(run, 1);
    CHECK(!epochstore_commit(checkpoint) && !epochstore_close(checkpoint));
    CHECK_OK(epochstore_open_checkpoint(run, NULL, &checkpoint));
    CHECK_OK(epochstore_get(checkpoint, "t", NULL, EPOCHSTORE_FLOAT64, values, sizeof values));
    CHECK(!epochstore_close(checkpoint) && !epochstore_close(run));
    CHECK(epochstore_open_run("absent.toml", "host", 0, &run) != EPOCHSTORE_OK);
    CHECK(fegetexcept() == traps && fegetround() == FE_UPWARD && !fetestexcept(FE_ALL_EXCEPT) && errno == EDOM);
    return unused;
}

static void test_process_state(void) {
    struct rlimit limit;
    CHECK(!getrlimit(RLIMIT_NOFILE, &limit) && !setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, limit.rlim_max}));
    epochstore_handle run = open_run("host");
    CHECK(!getrlimit(RLIMIT_NOFILE, &limit) && limit.rlim_cur == limit.rlim_max);

    // If a thread of the library accepted the signal, it would end the process.
    sigset_t signals;
    int received_signal;
    CHECK(!pthread_sigmask(SIG_BLOCK, NULL, &signals) && !sigismember(&signals, SIGUSR1));
    CHECK(!sigaddset(&signals, SIGUSR1) && !pthread_sigmask(SIG_BLOCK, &signals, NULL));
    CHECK(!kill(getpid(), SIGUSR1) && !sigwait(&signals, &received_signal) && received_signal == SIGUSR1);
    CHECK(signal(SIGPIPE, SIG_DFL) == SIG_DFL);
    CHECK_OK(epochstore_close(run));
}

int main(void) {
    for (int index = 0; index < ELEMENT_COUNT; index++)
        values[index] = hash_index(index) >> (index < ELEMENT_COUNT / 2 ? 0 : 40);
    test_background_commits();
    pthread_attr_t attributes;
    pthread_t thread;
    CHECK(!pthread_attr_init(&attributes) && !pthread_attr_setstacksize(&attributes, STACK_BYTES));
    CHECK(!pthread_create(&thread, &attributes, test_thread_state, NULL) && !pthread_join(thread, NULL));
    test_process_state();
    return 0;
}
