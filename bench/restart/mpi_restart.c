// Restarts from a checkpoint of the rank benchmark as an MPI job, verifies it, and prints one line of JSON. Needs Linux.
// Link with -Wl,--wrap=epochstore_receive_message.

#define _GNU_SOURCE
#include <epochstore_mpi.h>
#include <err.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "../ranks/host_address.h"
#include "../ranks/values.h"
#include "../ranks/workload.h"

#define CHECK(call) ((call) == EPOCHSTORE_OK ? (void)0 : errx(1, "%s", epochstore_get_error_message()))

enum { DESCRIPTOR_COUNT_MAX = 4096, STEP = 1 };
enum { SECONDS, SOCKETS, CPU_SECONDS, BYTES, POOL_BYTES, EXCHANGED_BYTES, OTHER_HOST_BYTES, FIGURE_COUNT };

static int rank, rank_count;
static int64_t host_count;
static double figures[FIGURE_COUNT];

static int64_t find_host(int64_t host_rank) { return host_rank * host_count / rank_count; }

int __real_epochstore_receive_message(epochstore_handle, int, const void *, size_t);

int __wrap_epochstore_receive_message(epochstore_handle checkpoint, int sender, const void *bytes, size_t length) {
    figures[EXCHANGED_BYTES] += length;
    if (find_host(sender) != find_host(rank)) figures[OTHER_HOST_BYTES] += length;
    return __real_epochstore_receive_message(checkpoint, sender, bytes, length);
}

// Adds the clocks and the counters of the TCP connections, times `sign`.
static void sample_usage(double sign) {
    struct timespec time;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    figures[CPU_SECONDS] += sign * (time.tv_sec + time.tv_nsec * 1e-9);
    figures[SECONDS] += sign * MPI_Wtime();
    for (int descriptor = 0; descriptor < DESCRIPTOR_COUNT_MAX; descriptor++) {
        struct tcp_info info;
        if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}) != 0) continue;
        figures[SOCKETS] += sign;
        figures[POOL_BYTES] += sign * info.tcpi_bytes_received;
    }
}

// Unlike MPI_Barrier, it takes no processor time from the ranks that are still working.
static void wait_for_ranks(void) {
    MPI_Request request;
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    for (int is_done = 0; MPI_Test(&request, &is_done, MPI_STATUS_IGNORE) == MPI_SUCCESS && !is_done;) usleep(2000);
}

static void get_variable(epochstore_handle run, epochstore_handle checkpoint, int64_t index, char *elements, bool is_blocking) {
    char name[32];
    snprintf(name, sizeof name, "variable_%ld", index);
    piece part = compute_piece(index, rank);
    epochstore_extents extents = {part.dimension_count, part.extent_count, part.start, part.count};
    epochstore_selection selection = {part.dimension_count, part.start, part.count, part.step, NULL, NULL};
    size_t byte_count = part.element_count * get_element_bytes();
    if (part.extent_count == 1) {
        CHECK((is_blocking ? epochstore_get : epochstore_start_get)(checkpoint, name, &selection, get_data_type(), elements, byte_count));
        return;
    }
    epochstore_handle boxes;
    CHECK(epochstore_create_decomposition(run, part.shape, &extents, &boxes));
    CHECK((is_blocking ? epochstore_get_decomposed : epochstore_start_get_decomposed)(checkpoint, name, boxes, get_data_type(), elements, byte_count));
    CHECK(epochstore_close(boxes));
}

int main(int argument_count, char **arguments) {
    if (argument_count != 10) errx(2, "expected METHOD CONTAINER FIELDS_PATH WORKLOAD WRITERS PIECE_BYTES RECORD_BYTES VARIABLES HOSTS");
    MPI_Init(&argument_count, &arguments);
    MPI_Comm comm = MPI_COMM_WORLD;
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &rank_count);
    bool is_collective = strcmp(arguments[1], "collective") == 0, is_blocking = strcmp(arguments[1], "blocking") == 0;
    select_values(arguments[3]);
    select_workload((workload){arguments[4], atol(arguments[5]), rank_count, atol(arguments[6]) / get_element_bytes(),
                               atol(arguments[7]) / get_element_bytes()});
    int64_t variable_count = atol(arguments[8]);
    size_t offsets[variable_count + 1];
    offsets[0] = 0;
    for (int64_t index = 0; index < variable_count; index++)
        offsets[index + 1] = offsets[index] + compute_piece(index, rank).element_count * get_element_bytes();
    figures[BYTES] = offsets[variable_count];
    char *payload = mmap(NULL, figures[BYTES] + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    if (payload == MAP_FAILED) err(1, "allocation of %.0f bytes", figures[BYTES]);
    if ((host_count = atol(arguments[9]))) select_host_address(find_host(rank));

    wait_for_ranks();
    sample_usage(-1);
    epochstore_handle run, checkpoint;
    CHECK(epochstore_open_run(NULL, arguments[2], 0, &run));
    wait_for_ranks();
    CHECK(epochstore_mpi_open_checkpoint(comm, run, &(epochstore_selector){EPOCHSTORE_BY_STEP, STEP}, &checkpoint));
    if (is_collective) CHECK(epochstore_mpi_begin_gets(comm, checkpoint));
    for (int64_t index = 0; index < variable_count; index++) get_variable(run, checkpoint, index, payload + offsets[index], is_blocking);
    CHECK(is_collective ? epochstore_mpi_wait_for_gets(comm, checkpoint, EPOCHSTORE_OK) : epochstore_wait_for_gets(checkpoint));
    sample_usage(1);
    wait_for_ranks();

    for (int64_t index = 0; index < variable_count; index++) {
        piece part = compute_piece(index, rank);
        visit_piece(&part, index, STEP, payload + offsets[index], true);
    }
    wait_for_ranks();
    double maxima[FIGURE_COUNT], sums[FIGURE_COUNT];
    MPI_Reduce(figures, maxima, FIGURE_COUNT, MPI_DOUBLE, MPI_MAX, 0, comm);
    MPI_Reduce(figures, sums, FIGURE_COUNT, MPI_DOUBLE, MPI_SUM, 0, comm);
    if (rank == 0)
        printf("{\"seconds\": %g, \"verified_bytes\": %.0f, \"client_cpu_seconds\": %g, \"rank_sockets\": %g, "
               "\"pool_bytes_per_byte\": %g, \"busiest_rank_over_mean\": %g, \"exchanged_bytes_per_byte\": %g, "
               "\"other_host_bytes_per_byte\": %g}\n",
               maxima[SECONDS], sums[BYTES], sums[CPU_SECONDS], maxima[SOCKETS], sums[POOL_BYTES] / sums[BYTES],
               maxima[POOL_BYTES] * rank_count / sums[POOL_BYTES], sums[EXCHANGED_BYTES] / sums[BYTES],
               sums[OTHER_HOST_BYTES] / sums[BYTES]);
    CHECK(epochstore_mpi_close(comm, checkpoint));
    CHECK(epochstore_close(run));
    return MPI_Finalize();
}
