// Tests on four ranks that collective gets equal independent ones, and that any rank's failure reaches all.
// Link with -Wl,--wrap=epochstore_take_message.

#include <epochstore_mpi.h>

#include "check.h"

enum { RANK_COUNT = 4, LEVEL_COUNT = 24, ROW_COUNT = 120, COLUMN_COUNT = 200, POINT_COUNT = 500 };
enum { BUFFER_ELEMENT_COUNT = LEVEL_COUNT * (ROW_COUNT + 2) * (COLUMN_COUNT + 2), GET_COUNT = 8, HALO_BYTE = 0x5a };

static const char *const NAMES[] = {"smooth", "noise", "overlapping", "sparse", "incremental"};
static const int64_t SHAPE[] = {LEVEL_COUNT, ROW_COUNT, COLUMN_COUNT};
static const MPI_Comm comm = MPI_COMM_WORLD;
static int rank;
// The count of messages after which this rank fails, or -1.
static int failure_countdown = -1;
static size_t sent_bytes;

int __real_epochstore_take_message(epochstore_handle, double, epochstore_message *, int *);

int __wrap_epochstore_take_message(epochstore_handle checkpoint, double timeout_seconds, epochstore_message *message,
                                   int *is_finished) {
    int status = __real_epochstore_take_message(checkpoint, timeout_seconds, message, is_finished);
    if (message->bytes) sent_bytes += message->length;
    if (!message->bytes || failure_countdown < 0 || failure_countdown-- > 0) return status;
    epochstore_free_message(message);
    return epochstore_set_error(EPOCHSTORE_ERROR_UNAVAILABLE, "injected failure");
}

// Each rank puts a quarter of the columns. Those of "overlapping" reach into the next rank's, and "sparse" has gaps.
static void write_checkpoint(epochstore_handle run, int32_t *values) {
    epochstore_handle checkpoint;
    CHECK_OK(epochstore_mpi_begin_checkpoint_with_flags(comm, run, 1, NULL, EPOCHSTORE_ALL_RANKS_DEFINE, &checkpoint));
    for (int variable_index = 0; variable_index < 5; variable_index++) {
        epochstore_variable variable = {NAMES[variable_index], EPOCHSTORE_INT32, 3, SHAPE, .fill_value = &(int32_t){-7},
                                        .is_incremental = variable_index == 4};
        int64_t width = COLUMN_COUNT / RANK_COUNT + (variable_index == 2 && rank < 3 ? 9 : variable_index >= 3 ? -5 : 0);
        int64_t count = LEVEL_COUNT * ROW_COUNT * width;
        for (int64_t index = 0; index < count; index++) {
            values[index] = variable_index == 0 ? index + rank : (int32_t)hash_index(20 * index + 4 * variable_index + rank);
        }
        epochstore_selection selection = {3, INDEXES(0, 0, rank * COLUMN_COUNT / RANK_COUNT),
                                          INDEXES(LEVEL_COUNT, ROW_COUNT, width), .step = NULL};
        CHECK_OK(epochstore_define(checkpoint, &variable));
        CHECK_OK(epochstore_put(checkpoint, variable.name, &selection, EPOCHSTORE_INT32, values, 4 * count, 0));
    }
    CHECK_OK(epochstore_mpi_commit(comm, checkpoint, EPOCHSTORE_OK));
}

// Starts the gets of a third of the rows with a halo, of every third row, of no element, and of points. The last rank has none.
static void start_gets(epochstore_handle checkpoint, epochstore_handle points, int32_t (*buffers)[BUFFER_ELEMENT_COUNT]) {
    memset(buffers, HALO_BYTE, GET_COUNT * sizeof *buffers);
    if (rank == 3) return;
    epochstore_selection rows = {3, INDEXES(0, rank * ROW_COUNT / 3, 0), INDEXES(LEVEL_COUNT, ROW_COUNT / 3, COLUMN_COUNT),
                                 NULL, INDEXES(LEVEL_COUNT, ROW_COUNT + 2, COLUMN_COUNT + 2), INDEXES(0, 1, 1)};
    for (int index = 0; index < 5; index++) {
        CHECK_OK(epochstore_start_get(checkpoint, NAMES[index], &rows, EPOCHSTORE_INT32, buffers[index], sizeof *buffers));
    }
    epochstore_selection stepped = rows, empty = rows;
    stepped.start = INDEXES(0, rank, 0), stepped.step = INDEXES(1, 3, 1), empty.count = INDEXES(0, 0, 0);
    CHECK_OK(epochstore_start_get(checkpoint, "overlapping", &stepped, EPOCHSTORE_INT32, buffers[5], sizeof *buffers));
    CHECK_OK(epochstore_start_get(checkpoint, "noise", &empty, EPOCHSTORE_INT32, buffers[6], sizeof *buffers));
    CHECK_OK(epochstore_start_get_decomposed(checkpoint, "overlapping", points, EPOCHSTORE_INT32, buffers[7], 4 * POINT_COUNT));
}

int main(int argc, char **argv) {
    static int32_t expected[GET_COUNT][BUFFER_ELEMENT_COUNT], actual[GET_COUNT][BUFFER_ELEMENT_COUNT];
    static int64_t starts[3 * POINT_COUNT];
    epochstore_handle run, checkpoint, points;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(comm, &rank);
    CHECK_OK(epochstore_open_run(NULL, "mpi-gets", EPOCHSTORE_CREATE, &run));
    write_checkpoint(run, actual[0]);
    for (int index = 0; index < 3 * POINT_COUNT; index++) starts[index] = hash_index(4 * index + rank) % SHAPE[index % 3];
    CHECK_OK(epochstore_create_decomposition(run, SHAPE, &(epochstore_extents){3, POINT_COUNT, starts, NULL}, &points));
    CHECK_OK(epochstore_mpi_open_checkpoint(comm, run, NULL, &checkpoint));
    start_gets(checkpoint, points, expected);
    CHECK_OK(epochstore_wait_for_gets(checkpoint));

    // The application's pending message does not match the exchange's.
    MPI_Request request;
    int value = 0;
    MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &request);
    for (int repetition = 0; repetition < 2; repetition++) {
        CHECK_OK(epochstore_mpi_begin_gets(comm, checkpoint));
        start_gets(checkpoint, points, actual);
        CHECK_OK(epochstore_mpi_wait_for_gets(comm, checkpoint, EPOCHSTORE_OK));
        CHECK(memcmp(actual, expected, sizeof actual) == 0);
    }
    MPI_Send(&(int){1}, 1, MPI_INT, rank, 0, comm);
    CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS && value == 1);
    CHECK(rank == 3 || sent_bytes > 1000000);

    // Ranks that have not begun collective gets take part with none.
    if (rank == 1) CHECK_OK(epochstore_mpi_begin_gets(comm, checkpoint));
    start_gets(checkpoint, points, actual);
    CHECK_OK(epochstore_mpi_wait_for_gets(comm, checkpoint, EPOCHSTORE_OK));
    CHECK(memcmp(actual, expected, sizeof actual) == 0);

    // A failure is permanent for started gets, and blocking gets still work.
    CHECK_OK(epochstore_mpi_begin_gets(comm, checkpoint));
    start_gets(checkpoint, points, actual);
    int status = rank == 2 ? epochstore_start_get(checkpoint, "absent", NULL, EPOCHSTORE_INT32, &value, 4) : EPOCHSTORE_OK;
    CHECK_ERROR(epochstore_mpi_wait_for_gets(comm, checkpoint, status), NOT_FOUND, "rank 2: not found");
    CHECK_ERROR(epochstore_mpi_wait_for_gets(comm, checkpoint, EPOCHSTORE_OK), IO, "have not completed");
    epochstore_selection point = {3, INDEXES(0, 0, 49), INDEXES(1, 1, 1), .step = NULL};
    CHECK(!epochstore_get(checkpoint, "sparse", &point, EPOCHSTORE_INT32, &value, 4) && value == -7);
    CHECK_ERROR(epochstore_mpi_close(comm, checkpoint), IO, "have not completed");

    CHECK_OK(epochstore_mpi_open_checkpoint(comm, run, NULL, &checkpoint));
    CHECK_ERROR(epochstore_mpi_wait_for_gets(comm, rank == 1 ? 0 : checkpoint, 0), INVALID_ARGUMENT, "rank 1: ");
    epochstore_close(checkpoint);

    // Rank 1 fails at each of its messages in turn, until it has no further one.
    for (int message_count = 0, has_failed = 1; has_failed; message_count++) {
        CHECK_OK(epochstore_mpi_open_checkpoint(comm, run, NULL, &checkpoint));
        CHECK_OK(epochstore_mpi_begin_gets(comm, checkpoint));
        start_gets(checkpoint, points, actual);
        failure_countdown = rank == 1 ? message_count : -1;
        status = epochstore_mpi_wait_for_gets(comm, checkpoint, EPOCHSTORE_OK);
        has_failed = failure_countdown < 0;
        MPI_Bcast(&has_failed, 1, MPI_INT, 1, comm);
        if (has_failed) CHECK_ERROR(status, UNAVAILABLE, "rank 1: injected failure");
        CHECK(has_failed || (message_count >= 4 && status == EPOCHSTORE_OK && !memcmp(actual, expected, sizeof actual)));
        CHECK((epochstore_mpi_close(comm, checkpoint) != EPOCHSTORE_OK) == has_failed);
    }
    CHECK(!epochstore_close(points) && !epochstore_close(run));
    return MPI_Finalize();
}
