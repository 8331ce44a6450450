// Usage: ordering POOL_FILE
//
// Tests on 2 ranks that writes take effect in the order of the MPI calls between them, and across a rank's handles.
// On more ranks it tests only collective writes.

#include <unistd.h>

#include "check.h"

enum { MODE = MPI_MODE_RDWR | MPI_MODE_CREATE | MPI_MODE_DELETE_ON_CLOSE };

static void write_value(MPI_File file, int index, int value) {
    CHECK_OK(MPI_File_write_at(file, index * sizeof value, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
}

// Returns -1 beyond the end of the file.
static int read_value(MPI_File file, int index) {
    int value = -1;
    CHECK_OK(MPI_File_read_at(file, index * sizeof value, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
    return value;
}

// Makes rank 0 wait for rank 1 without an MPI call, which would commit its writes.
static void wait_for_reader(void) {
    if (rank == 1) fclose(fopen("read.marker", "w"));
    while (rank == 0 && unlink("read.marker") != 0) usleep(1000);
}

// Checks that rank 1 reads the write that rank 0 made before the given statements.
#define CHECK_ORDER(...)                                             \
    do {                                                             \
        case_index++;                                                \
        if (rank == 0) write_value(file, 0, case_index);             \
        __VA_ARGS__;                                                 \
        MPI_Wait(&request, MPI_STATUS_IGNORE);                       \
        if (rank == 1) CHECK_EQUAL(read_value(file, 0), case_index); \
        wait_for_reader();                                           \
    } while (0)

static void test_messages(MPI_File file) {
    MPI_Comm world = MPI_COMM_WORLD;
    MPI_Request request = MPI_REQUEST_NULL;
    int token = 0;
    CHECK_ORDER(rank ? MPI_Ssend(&token, 1, MPI_INT, 0, 0, world)
                     : MPI_Irecv(&token, 1, MPI_INT, 1, 0, world, &request));
    if (rank == 0) MPI_Send_init(&token, 1, MPI_INT, 1, 0, world, &request);
    if (rank == 1) MPI_Recv_init(&token, 1, MPI_INT, 0, 0, world, &request);
    CHECK_ORDER(MPI_Start(&request));
    MPI_Request_free(&request);
#if MPI_VERSION >= 4
    CHECK_ORDER(MPI_Bcast_c(&token, 1, MPI_INT, 0, world));
    MPI_Request partitioned;
    if (rank == 0) MPI_Psend_init(&token, 1, 1, MPI_INT, 1, 0, world, MPI_INFO_NULL, &partitioned);
    if (rank == 1) MPI_Precv_init(&token, 1, 1, MPI_INT, 0, 0, world, MPI_INFO_NULL, &partitioned);
    MPI_Start(&partitioned);
    CHECK_ORDER(if (rank == 0) MPI_Pready(0, partitioned); MPI_Wait(&partitioned, MPI_STATUS_IGNORE));
    MPI_Request_free(&partitioned);
#endif
}

static void test_communicators(MPI_File file) {
    MPI_Comm communicator;
    MPI_Request request = MPI_REQUEST_NULL;
    int ranks[2];
    CHECK_ORDER(MPI_Comm_idup(MPI_COMM_WORLD, &communicator, &request));
    MPI_Comm_free(&communicator);
    CHECK_ORDER(MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &communicator));
    MPI_Comm_free(&communicator);
    CHECK_ORDER(MPI_Cart_create(MPI_COMM_WORLD, 1, &rank_count, &(int){false}, false, &communicator));
    CHECK_ORDER(MPI_Neighbor_allgather(&rank, 1, MPI_INT, ranks, 1, MPI_INT, communicator));
    MPI_Comm_free(&communicator);
}

// Rank 0 sets a flag in the window, and rank 1 polls it.
static void exchange_flag(MPI_Win window) {
    int flag;
    do {
        MPI_Fetch_and_op(&(int){1}, &flag, MPI_INT, 1, 0, rank == 0 ? MPI_REPLACE : MPI_NO_OP, window);
        MPI_Win_flush(1, window);
    } while (rank == 1 && !flag);
}

static void test_windows(MPI_File file) {
    MPI_Win window;
    MPI_Request request = MPI_REQUEST_NULL;
    int *flag;
    CHECK_ORDER(MPI_Win_allocate(sizeof *flag, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window));
    *flag = 0;
    MPI_Win_lock_all(0, window);
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK_ORDER(exchange_flag(window));
    MPI_Win_unlock_all(window);
    CHECK_ORDER(MPI_Win_free(&window));
}

static void test_file_calls(MPI_File file) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_File local_file = open_file(MPI_COMM_WORLD, "local_ordering", MODE);
    CHECK_ORDER(MPI_File_set_size(local_file, 10));
    CHECK_ORDER(MPI_File_close(&local_file));
    CHECK_ORDER(MPI_File_write_at_all(file, 100 + rank, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    // Rank 1 overwrites the collective write of rank 0, and commits first.
    for (int writer = 0; writer < 2; writer++) {
        CHECK_OK(MPI_File_write_at_all(file, 0, &rank, rank == writer, MPI_INT, MPI_STATUS_IGNORE));
    }
    if (rank == 1) CHECK_EQUAL(read_value(file, 0), 1);
    wait_for_reader();
    CHECK_OK(MPI_File_sync(file));
    CHECK_EQUAL(read_value(file, 0), 1);
    // The next test's nonblocking writes overlap these bytes, and rank 1 starts them without waiting for rank 0.
    MPI_Barrier(MPI_COMM_WORLD);
}

// Rank 1 starts two writes before rank 0 starts any. They stay incomplete until then, and every wait call ends them.
static void test_nonblocking_collective_writes(MPI_File file) {
    for (case_index = 0; case_index < 4; case_index++) {
        MPI_Request requests[2];
        MPI_Status status;
        int is_complete = false, index, complete_count;
        if (rank == 0) MPI_Barrier(MPI_COMM_WORLD);
        for (index = 0; index < 2; index++) {
            CHECK_OK(MPI_File_iwrite_at_all(file, 2 * rank + index, "x", 1, MPI_CHAR, &requests[index]));
        }
        if (rank == 1) {
            CHECK_OK(MPI_Test(&requests[0], &is_complete, &status));
            CHECK(!is_complete);
            MPI_Barrier(MPI_COMM_WORLD);
        }
        if (case_index == 0) CHECK_OK(MPI_Waitall(1, requests, &status));
        if (case_index == 1) CHECK_OK(MPI_Waitany(1, requests, &index, &status));
        if (case_index == 2) CHECK_OK(MPI_Waitsome(1, requests, &complete_count, &index, &status));
        while (case_index == 3 && !is_complete) CHECK_OK(MPI_Testall(1, requests, &is_complete, &status));
        CHECK_EQUAL(get_count(&status, MPI_CHAR), 1);
        CHECK_OK(MPI_Wait(&requests[1], &status));
    }
}

// Rank 1 commits its part of the second collective write before rank 0 commits its part of the first.
static void test_overwritten_requests(const char *name) {
    for (case_index = 0; case_index < 2; case_index++) {
        MPI_File file = open_file(MPI_COMM_WORLD, name, MODE);
        MPI_Request requests[] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL, MPI_REQUEST_NULL};
        if (case_index == 0) CHECK_OK(MPI_File_write_at_all(file, 1, "o", rank == 0, MPI_CHAR, MPI_STATUS_IGNORE));
        if (rank == 0) wait_for_reader();
        if (case_index == 1) CHECK_OK(MPI_File_iwrite_at_all(file, 1, "o", rank == 0, MPI_CHAR, &requests[0]));
        CHECK_OK(MPI_File_iwrite_at_all(file, 10 + rank, "x", 1, MPI_CHAR, &requests[1]));
        CHECK_OK(MPI_File_iwrite_at_all(file, 0, "new", 3 * rank, MPI_CHAR, &requests[2]));
        if (rank == 1) wait_for_reader();
        for (int index = 0; index < 3; index++) CHECK_OK(MPI_Wait(&requests[index], MPI_STATUS_IGNORE));
        CHECK_EQUAL(MPI_File_sync(file), MPI_ERR_IO);
        CHECK_EQUAL(MPI_File_close(&file), MPI_ERR_IO);
    }
}

// The ranks' earlier parts surround rank 0's second one, which rank 1 replaces before rank 0 waits.
static void test_write_after_wait(const char *name) {
    MPI_File file = open_file(MPI_COMM_WORLD, name, MODE);
    MPI_Request requests[2];
    char actual;
    for (int index = 0; index < 2; index++)
        CHECK_OK(MPI_File_iwrite_at_all(file, 2 * rank + index, "o", 1, MPI_CHAR, &requests[index]));
    if (rank == 1) {
        for (int index = 0; index < 2; index++) CHECK_OK(MPI_Wait(&requests[index], MPI_STATUS_IGNORE));
        CHECK_OK(MPI_File_write_at(file, 1, "n", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    }
    MPI_Barrier(MPI_COMM_WORLD);
    for (int index = 0; index < 2; index++) CHECK_OK(MPI_Wait(&requests[index], MPI_STATUS_IGNORE));
    CHECK_OK(MPI_File_read_at(file, 1, &actual, 1, MPI_CHAR, MPI_STATUS_IGNORE));
    CHECK_EQUAL(actual, 'n');
    CHECK_OK(MPI_File_close(&file));
}

// The ranges of interleaved writes overlap, but each rank overwrites only its own bytes.
static void test_interleaved_requests(const char *name) {
    enum { RUN_LENGTH = 10000, RUN_COUNT = 3, LENGTH = RUN_COUNT * RUN_LENGTH, WRITE_COUNT = 5, SHIFT = 3001 };
    static int values[WRITE_COUNT][LENGTH], expected[LENGTH], actual[LENGTH];
    for (case_index = 0; case_index < 2; case_index++) {
        MPI_File file = open_file(MPI_COMM_WORLD, name, MODE);
        MPI_Request requests[WRITE_COUNT];
        MPI_Datatype filetype;
        int starts[][RUN_COUNT] = {{0, 2 * RUN_LENGTH, 4 * RUN_LENGTH}, {6 * RUN_LENGTH, 0, 2 * RUN_LENGTH}};
        MPI_Type_create_indexed_block(RUN_COUNT, RUN_LENGTH, starts[case_index], MPI_INT, &filetype);
        MPI_Type_commit(&filetype);
        CHECK_OK(MPI_File_set_view(file, rank * RUN_LENGTH * sizeof(int), MPI_INT, filetype, "native", MPI_INFO_NULL));
        for (int step = 0; step < WRITE_COUNT; step++) {
            int start = step * SHIFT, count = LENGTH - 2 * start, *buffer = values[step];
            for (int index = 0; index < count; index++) expected[start + index] = buffer[index] = rand() / (rank + 1);
            if (step == 0) {
                CHECK_OK(MPI_File_write_at_all(file, start, buffer, count, MPI_INT, MPI_STATUS_IGNORE));
            } else if (step == 3) {
                CHECK_OK(MPI_File_iwrite_at(file, start, buffer, count, MPI_INT, &requests[step]));
            } else {
                CHECK_OK(MPI_File_iwrite_at_all(file, start, buffer, count, MPI_INT, &requests[step]));
            }
        }
        for (int step = 1; step < WRITE_COUNT; step++) CHECK_OK(MPI_Wait(&requests[step], MPI_STATUS_IGNORE));
        CHECK_OK(MPI_File_read_at(file, 0, actual, LENGTH, MPI_INT, MPI_STATUS_IGNORE));
        for (int index = 0; index < LENGTH; index++) CHECK_EQUAL(actual[index], expected[index]);
        CHECK_OK(MPI_File_close(&file));
        MPI_Type_free(&filetype);
    }
}

// Each rank advances through its own segment, and then overwrites the next rank's.
static void test_collective_segments(MPI_File file) {
    enum { SEGMENT_LENGTH = 4 };
    for (int step = 0; step < 2 * SEGMENT_LENGTH; step++) {
        int index = (rank * SEGMENT_LENGTH + step) % (rank_count * SEGMENT_LENGTH);
        CHECK_OK(MPI_File_write_at_all(file, index * sizeof step, &step, 1, MPI_INT, MPI_STATUS_IGNORE));
    }
    CHECK_OK(MPI_File_sync(file));
    for (int index = rank * SEGMENT_LENGTH; index < (rank + 1) * SEGMENT_LENGTH; index++) {
        CHECK_EQUAL(read_value(file, index), SEGMENT_LENGTH + index % SEGMENT_LENGTH);
    }
}

static void test_handles_of_one_rank(const char *name) {
    enum { VALUE_COUNT = 12 };
    MPI_File writers[] = {open_file(MPI_COMM_SELF, name, MPI_MODE_RDWR | MPI_MODE_CREATE),
                          open_file(MPI_COMM_SELF, name, MPI_MODE_WRONLY)};
    MPI_File reader = open_file(MPI_COMM_SELF, name, MPI_MODE_RDONLY | MPI_MODE_DELETE_ON_CLOSE);
    for (int index = 0; index < VALUE_COUNT; index++) {
        write_value(writers[index % 2], index, -2);
        CHECK_EQUAL(get_size(reader), (index + 1) * sizeof index);
    }
    for (int index = 0; index < VALUE_COUNT - 1; index++) {
        write_value(writers[index % 2], index, -3);
        write_value(writers[1 - index % 2], index, index);
        CHECK_EQUAL(read_value(reader, index), index);
    }
    write_value(writers[1], VALUE_COUNT - 1, 100);
    CHECK_EQUAL(read_value(writers[0], VALUE_COUNT - 1), 100);
    for (int index = 0; index < 2; index++) CHECK_OK(MPI_File_close(&writers[index]));
    CHECK_EQUAL(read_value(reader, VALUE_COUNT - 1), 100);
    CHECK_OK(MPI_File_close(&reader));
}

// Rank 1 fills its cache after it has started to receive, and before rank 0 overwrites the cached values.
static void test_cached_reads(const char *name) {
    enum { VALUE_COUNT = 4, RECEIVE = 0, WAIT, TEST, PROBE, NONBLOCKING_PROBE, SYNC, CASE_COUNT };
    MPI_File file = rank == 0 ? open_file(MPI_COMM_SELF, name, MODE) : MPI_FILE_NULL;
    for (int index = 0; rank == 0 && index < VALUE_COUNT; index++) write_value(file, index, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) file = open_file(MPI_COMM_SELF, name, MPI_MODE_RDONLY);
    for (case_index = 0; case_index < CASE_COUNT; case_index++) {
        MPI_Request request = MPI_REQUEST_NULL;
        int is_complete = false;
        if (rank == 1 && (case_index == WAIT || case_index == TEST))
            MPI_Irecv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
        for (int index = 0; rank == 1 && index < VALUE_COUNT; index++) CHECK_EQUAL(read_value(file, index), case_index);
        wait_for_reader();
        if (rank == 0) {
            for (int index = 0; index < VALUE_COUNT; index++) write_value(file, index, case_index + 1);
            if (case_index != SYNC) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
            if (case_index == SYNC) CHECK_OK(MPI_File_sync(file) || fclose(fopen("sync.marker", "w")));
        } else {
            if (case_index == RECEIVE) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            if (case_index == WAIT) MPI_Wait(&request, MPI_STATUS_IGNORE);
            while (case_index == TEST && !is_complete) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
            if (case_index == PROBE) MPI_Probe(0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            while (case_index == NONBLOCKING_PROBE && !is_complete)
                MPI_Iprobe(0, 0, MPI_COMM_WORLD, &is_complete, MPI_STATUS_IGNORE);
            while (case_index == SYNC && unlink("sync.marker") != 0) usleep(1000);
            if (case_index == SYNC) CHECK_OK(MPI_File_sync(file));
            CHECK_EQUAL(read_value(file, VALUE_COUNT - 1), case_index + 1);
            if (case_index == PROBE || case_index == NONBLOCKING_PROBE)
                MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    CHECK_OK(MPI_File_close(&file));
    MPI_Barrier(MPI_COMM_WORLD);
}

static void test_growing_file(const char *name) {
    MPI_File file = rank == 0 ? open_file(MPI_COMM_SELF, name, MODE) : MPI_FILE_NULL;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) file = open_file(MPI_COMM_SELF, name, MPI_MODE_RDONLY);
    for (int index = 0; index < 5; index++) {
        if (rank == 1) CHECK_EQUAL(read_value(file, index), -1);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) write_value(file, index, index);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) CHECK_EQUAL(read_value(file, index), index);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK_OK(MPI_File_close(&file));
}

int main(int argument_count, char **arguments) {
    initialize_mpi();
    CHECK(argument_count == 2 && rank_count >= 2);
    MPI_File file = open_file(MPI_COMM_WORLD, arguments[1], MODE);
    if (rank_count > 2) {
        test_collective_segments(file);
        CHECK_OK(MPI_File_close(&file));
        return MPI_Finalize();
    }
    test_messages(file);
    test_communicators(file);
    test_windows(file);
    test_file_calls(file);
    test_nonblocking_collective_writes(file);
    test_collective_segments(file);
    CHECK_OK(MPI_File_close(&file));
    test_overwritten_requests(arguments[1]);
    test_write_after_wait(arguments[1]);
    test_interleaved_requests(arguments[1]);
    if (rank == 0) test_handles_of_one_rank(arguments[1]);
    test_cached_reads(arguments[1]);
    test_growing_file(arguments[1]);
    return MPI_Finalize();
}
