// Measures processes that write one shared file in IOR's layout, and then read and verify another rank's part.
//
//     measure_shared_file RANK_COUNT TRANSFER_BYTES TRANSFERS_PER_BLOCK SEGMENT_COUNT CHUNK_BYTES
//
// A segment has one block of each rank. TRANSFER_BYTES is a multiple of 8, and CHUNK_BYTES is 0 for the default.

#include <epochstore_files.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "check.h"

static uint64_t rank_count, transfer_bytes, block_transfer_count, segment_count, chunk_bytes;

static struct {
    pthread_barrier_t barrier;
    char exported[4096];
    size_t exported_length;
} *shared;

// Returns the time after the barrier, in seconds.
static double wait_for_ranks(void) {
    pthread_barrier_wait(&shared->barrier);
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static void run_phase(epochstore_handle tree, uint64_t rank, int is_write) {
    const uint64_t multiplier = 0x9e3779b97f4a7c15, word_count = transfer_bytes / 8;
    uint64_t *words = malloc(transfer_bytes), owner = is_write ? rank : (rank + 1) % rank_count;
    epochstore_handle file = 0;
    double start_time = wait_for_ranks();
    if (rank == 0) {
        int flags = is_write ? EPOCHSTORE_FILE_WRITE | EPOCHSTORE_FILE_CREATE | EPOCHSTORE_FILE_TRUNCATE : 0;
        CHECK_OK(epochstore_open_file(tree, "shared", flags, chunk_bytes, &file));
        CHECK_OK(epochstore_export_file(file, shared->exported, sizeof shared->exported, &shared->exported_length));
    }
    wait_for_ranks();
    if (rank != 0) CHECK_OK(epochstore_attach_file(tree, shared->exported, shared->exported_length, &file));
    for (uint64_t index = 0; index < segment_count * block_transfer_count; index++) {
        uint64_t block = index / block_transfer_count * rank_count + owner;
        uint64_t offset = (block * block_transfer_count + index % block_transfer_count) * transfer_bytes;
        epochstore_file_span span = {offset, transfer_bytes, 0, 1};
        uint64_t expected = (offset / 8 + 1) * multiplier, difference = 0;
        if (is_write) {
            for (uint64_t word = 0; word < word_count; word++, expected += multiplier) words[word] = expected;
            CHECK_OK(epochstore_write_file(file, &span, 1, words));
        } else {
            CHECK_OK(epochstore_read_file(file, &span, 1, words, NULL));
            for (uint64_t word = 0; word < word_count; word++, expected += multiplier) difference |= words[word] ^ expected;
            CHECK(difference == 0);
        }
    }
    CHECK_OK(epochstore_close(file));
    double seconds = wait_for_ranks() - start_time;
    double gibibytes = (double)(rank_count * segment_count * block_transfer_count * transfer_bytes) / (1 << 30);
    if (rank == 0) printf(is_write ? "write %.2f GiB/s, " : "read %.2f GiB/s\n", gibibytes / seconds);
    free(words);
}

static void run_rank(uint64_t rank) {
    epochstore_handle tree;
    CHECK_OK(epochstore_open_file_system(NULL, "shared-file", NULL, EPOCHSTORE_CREATE, &tree));
    run_phase(tree, rank, 1);
    run_phase(tree, rank, 0);
    if (rank == 0) CHECK_OK(epochstore_remove_file(tree, "shared"));
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 6);
    uint64_t *parameters[] = {&rank_count, &transfer_bytes, &block_transfer_count, &segment_count, &chunk_bytes};
    for (int index = 0; index < 5; index++) *parameters[index] = strtoull(arguments[index + 1], NULL, 10);
    CHECK(transfer_bytes % 8 == 0);
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_barrierattr_t attributes;
    pthread_barrierattr_init(&attributes);
    pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    CHECK(shared != MAP_FAILED && pthread_barrier_init(&shared->barrier, &attributes, rank_count) == 0);
    for (uint64_t rank = 0; rank < rank_count; rank++) {
        pid_t child = fork();
        CHECK(child >= 0);
        if (child == 0) {
            // After one rank has failed, the others must not wait at the barrier for ever.
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            run_rank(rank);
            return 0;
        }
    }
    for (int status; wait(&status) > 0;) CHECK(status == 0);
    return 0;
}
