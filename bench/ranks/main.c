// Forks one host's ranks of a job, and runs them through phases. run_ranks.py is its driver. Needs Linux.
//
// The arguments are NAME=VALUE pairs. Each line on stdin, "PHASE STEP HEXADECIMAL_HANDLE", starts a phase, and one line
// of JSON on stdout reports its end. This process never calls the library.

#define _GNU_SOURCE
#include <dirent.h>
#include <err.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "phases.h"
#include "workload.h"

typedef struct {
    double start_time, end_time, cpu_seconds;
    long payload_bytes, peak_private_kib, private_kib, thread_count, socket_count;
} rank_usage;

static struct {
    pthread_barrier_t barrier;
    phase_action *action;  // NULL ends the ranks.
    phase_arguments arguments;
    rank_usage usage[];
} *shared;

static double read_clock(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

// The memory figures exclude the payload, which belongs to the application.
static void sample_resources(FILE *status_file, DIR *descriptor_directory, rank_usage *usage) {
    long peak_kib = 0, resident_kib = 0;
    char line[256];
    for (rewind(status_file); fgets(line, sizeof line, status_file);) {
        sscanf(line, "VmHWM: %ld", &peak_kib);
        sscanf(line, "VmRSS: %ld", &resident_kib);
        sscanf(line, "RssAnon: %ld", &usage->private_kib);
        sscanf(line, "Threads: %ld", &usage->thread_count);
    }
    usage->private_kib -= usage->payload_bytes / 1024;
    usage->peak_private_kib = usage->private_kib + peak_kib - resident_kib;
    rewinddir(descriptor_directory);
    for (struct dirent *entry; (entry = readdir(descriptor_directory));)
        usage->socket_count += atoi(entry->d_name) > STDERR_FILENO && isfdtype(atoi(entry->d_name), S_IFSOCK) == 1;
}

static void run_rank(job_settings settings, int64_t rank, rank_usage *usage) {
    long payload_bytes = initialize_rank(settings, rank);
    // Opened now, so that sampling still works at the limit of open files.
    FILE *status_file = fopen("/proc/self/status", "r");
    DIR *descriptor_directory = opendir("/proc/self/fd");
    if (!status_file || !descriptor_directory) err(1, "rank %ld: /proc/self", rank);
    for (pthread_barrier_wait(&shared->barrier); shared->action; pthread_barrier_wait(&shared->barrier)) {
        double start_cpu_seconds = read_clock(CLOCK_PROCESS_CPUTIME_ID);
        *usage = (rank_usage){.start_time = read_clock(CLOCK_MONOTONIC), .payload_bytes = payload_bytes};
        shared->action(&shared->arguments);
        usage->end_time = read_clock(CLOCK_MONOTONIC);
        // Sampling waits for the last rank, so that it takes no processor time from the phase.
        pthread_barrier_wait(&shared->barrier);
        usage->cpu_seconds = read_clock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_seconds;
        sample_resources(status_file, descriptor_directory, usage);
        pthread_barrier_wait(&shared->barrier);
    }
}

// A phase lasts from the first rank's start to the last rank's end.
static void report_phase(int64_t process_count) {
    rank_usage total = {.start_time = shared->usage[0].start_time};
    for (const rank_usage *usage = shared->usage; usage < shared->usage + process_count; usage++)
        total = (rank_usage){MIN(total.start_time, usage->start_time),
                             MAX(total.end_time, usage->end_time),
                             total.cpu_seconds + usage->cpu_seconds,
                             total.payload_bytes + usage->payload_bytes,
                             MAX(total.peak_private_kib, usage->peak_private_kib),
                             MAX(total.private_kib, usage->private_kib),
                             MAX(total.thread_count, usage->thread_count),
                             MAX(total.socket_count, usage->socket_count)};
    printf("{\"sums\": {\"cpu_seconds\": %.4f, \"bytes\": %ld}, \"maxima\": {\"seconds\": %.6f, \"peak_mib\": %.1f, "
           "\"private_mib\": %.1f, \"threads\": %ld, \"sockets\": %ld}, \"handle\": \"",
           total.cpu_seconds, total.payload_bytes, total.end_time - total.start_time, total.peak_private_kib / 1024.0,
           total.private_kib / 1024.0, total.thread_count, total.socket_count);
    const phase_arguments *arguments = &shared->arguments;
    for (size_t index = 0; index < arguments->handle_length; index++) printf("%02x", arguments->handle[index]);
    puts("\"}");
    fflush(stdout);
}

static phase_action *read_phase(phase_arguments *arguments) {
    char line[2 * EPOCHSTORE_EXPORT_BYTES_MAX + 64], name[32];
    int offset;
    if (!fgets(line, sizeof line, stdin)) return NULL;
    if (sscanf(line, "%31s %ld %n", name, &arguments->step, &offset) != 2) errx(2, "expected PHASE STEP, got %s", line);
    size_t length = 0;
    while (length < sizeof arguments->handle &&
           sscanf(line + offset + 2 * length, "%2hhx", &arguments->handle[length]) == 1)
        length++;
    arguments->handle_length = length;
    return find_phase(name);
}

// A failed rank ends this process, and PR_SET_PDEATHSIG then ends the other ranks.
static void reap_ranks(int signal_number) {
    for (int status; waitpid(-1, &status, signal_number ? WNOHANG : 0) > 0;)
        if (status != 0) _exit(1);
}

static const char *get_text(char **arguments, const char *name) {
    size_t length = strlen(name);
    while (*++arguments)
        if (strncmp(*arguments, name, length) == 0 && (*arguments)[length] == '=') return *arguments + length + 1;
    errx(2, "the argument %s=VALUE is missing", name);
}

static int64_t get_integer(char **arguments, const char *name, int64_t minimum) {
    int64_t value = atol(get_text(arguments, name));
    if (value < minimum) errx(2, "%s must be at least %ld, got %ld", name, minimum, value);
    return value;
}

int main(int argument_count, char **arguments) {
    (void)argument_count;
    select_workload((workload){get_text(arguments, "workload"), get_integer(arguments, "writer_count", 1),
                               get_integer(arguments, "rank_count", 1), get_integer(arguments, "piece_bytes", 8) / 8,
                               get_integer(arguments, "record_bytes", 8) / 8});
    job_settings settings = {get_text(arguments, "container"),              get_integer(arguments, "variable_count", 1),
                             get_integer(arguments, "attribute_count", 0),  get_integer(arguments, "keep_count", 0),
                             get_integer(arguments, "is_root_defining", 0), get_integer(arguments, "is_zero_copy", 0)};
    int64_t first_rank = get_integer(arguments, "first_rank", 0);
    int64_t process_count = get_integer(arguments, "process_count", 1);

    size_t shared_bytes = sizeof *shared + process_count * sizeof(rank_usage);
    shared = mmap(NULL, shared_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (shared == MAP_FAILED) err(1, "allocation of %zu shared bytes", shared_bytes);
    pthread_barrierattr_t attributes;
    pthread_barrierattr_init(&attributes);
    pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&shared->barrier, &attributes, process_count + 1);

    signal(SIGCHLD, reap_ranks);
    for (int64_t index = 0; index < process_count; index++) {
        pid_t parent = getpid(), child = fork();
        if (child < 0) err(1, "fork of rank %ld", first_rank + index);
        if (child > 0) continue;
        if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(1);
        run_rank(settings, first_rank + index, &shared->usage[index]);
        _exit(0);
    }
    while ((shared->action = read_phase(&shared->arguments))) {
        for (int barrier_index = 0; barrier_index < 3; barrier_index++) pthread_barrier_wait(&shared->barrier);
        report_phase(process_count);
    }
    pthread_barrier_wait(&shared->barrier);
    reap_ranks(0);
}
