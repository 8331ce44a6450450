// Usage: semantics POOL_FILE LOCAL_FILE
//
// Tests visibility, pointers, sizes, errors and pass-through on at least 2 ranks.

#include "check.h"

enum { TEMPORARY_MODE = MPI_MODE_RDWR | MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_DELETE_ON_CLOSE };

static MPI_File handled_file;
static int handled_error;

static void record_error(MPI_File *file, int *error, ...) {
    handled_file = *file;
    handled_error = *error;
}

// Orders rank 1 after rank 0 with one of several kinds of message.
static void notify_reader(int kind) {
    int token = 0;
    MPI_Request request = MPI_REQUEST_NULL;
    if (kind == 0) MPI_Barrier(MPI_COMM_WORLD);
    if (kind == 1) MPI_Bcast(&token, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (kind == 2) MPI_Allreduce(MPI_IN_PLACE, &token, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (kind == 3 && rank == 0) MPI_Send(&token, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (kind == 4 && rank == 0) MPI_Isend(&token, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    if (kind >= 3 && rank == 1) MPI_Recv(&token, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void test_visibility(const char *name) {
    MPI_File file = open_file(MPI_COMM_WORLD, name, TEMPORARY_MODE);
    int values[64] = {0}, value;
    // The reader's sequential reads would find these zeros if it kept data that it read ahead.
    if (rank == 0) CHECK_OK(MPI_File_write_at(file, 0, values, 64, MPI_INT, MPI_STATUS_IGNORE));
    for (case_index = 1; case_index <= 15; case_index++) {
        if (rank == 0) CHECK_OK(MPI_File_write(file, &case_index, 1, MPI_INT, MPI_STATUS_IGNORE));
        notify_reader(case_index % 5);
        if (rank == 1) {
            CHECK_OK(MPI_File_read(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
            CHECK_EQUAL(value, case_index);
            MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
        }
        if (rank == 0) MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    int neighbor = (rank + 1) % rank_count;
    CHECK_OK(MPI_File_write_at_all(file, 1000 + 4 * rank, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
    CHECK_OK(MPI_File_read_at_all(file, 1000 + 4 * neighbor, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
    CHECK_EQUAL(value, neighbor);
    CHECK_OK(MPI_File_close(&file));
}

static void test_sizes_and_pointers(const char *name) {
    MPI_File file = open_file(MPI_COMM_WORLD, name, TEMPORARY_MODE);
    MPI_Status status;
    MPI_Offset offset;
    int values[100];
    CHECK_OK(MPI_File_write_ordered(file, &rank, 1, MPI_INT, &status));
    CHECK_OK(MPI_File_get_position_shared(file, &offset));
    CHECK_EQUAL(offset, 4 * rank_count);
    CHECK_OK(MPI_File_seek_shared(file, 4 - 4 * rank_count, MPI_SEEK_END));
    CHECK_OK(MPI_File_read_ordered(file, values, 1, MPI_INT, &status));
    CHECK_EQUAL(get_count(&status, MPI_INT), rank + 1 < rank_count);
    if (rank + 1 < rank_count) CHECK_EQUAL(values[0], rank + 1);

    CHECK_OK(MPI_File_preallocate(file, 5LL << 30));
    CHECK_OK(MPI_File_preallocate(file, 10));
    CHECK_EQUAL(get_size(file), 5LL << 30);
    CHECK_OK(MPI_File_set_size(file, 100));
    CHECK_EQUAL(get_size(file), 100);

    // The view selects the integers at 8, 20, ..., 92, and then 104, which is beyond the end.
    MPI_Datatype etype, filetype;
    char representation[MPI_MAX_DATAREP_STRING];
    MPI_Type_create_resized(MPI_INT, 0, 12, &filetype);
    MPI_Type_commit(&filetype);
    CHECK_OK(MPI_File_set_view(file, 8, MPI_INT, filetype, "native", MPI_INFO_NULL));
    MPI_Type_free(&filetype);
    CHECK_OK(MPI_File_get_view(file, &offset, &etype, &filetype, representation));
    CHECK_OK(MPI_File_set_view(file, offset, etype, filetype, representation, MPI_INFO_NULL));
    MPI_Type_free(&filetype);
    CHECK_OK(MPI_File_seek(file, -1, MPI_SEEK_END));
    CHECK_OK(MPI_File_seek(file, -2, MPI_SEEK_CUR));
    CHECK_OK(MPI_File_get_position(file, &offset));
    CHECK_EQUAL(offset, 5);
    CHECK_OK(MPI_File_get_byte_offset(file, 5, &offset));
    CHECK_EQUAL(offset, 68);
    CHECK_OK(MPI_File_read_all(file, values, 100, MPI_INT, &status));
    CHECK_EQUAL(get_count(&status, MPI_INT), 3);
    CHECK_OK(MPI_File_close(&file));
}

// The memory has absolute addresses and a negative stride, and exceeds the library's buffer for packing.
static void test_reversed_memory(const char *name) {
    enum { ROW_COUNT = 1800, ROW_LENGTH = 2500 };
    static int rows[ROW_COUNT][ROW_LENGTH], actual[ROW_COUNT][ROW_LENGTH];
    for (int index = 0; index < ROW_COUNT * ROW_LENGTH; index++) rows[index / ROW_LENGTH][index % ROW_LENGTH] = index;
    MPI_Datatype reversed, absolute;
    MPI_Aint address;
    MPI_Get_address(rows[ROW_COUNT - 1], &address);
    MPI_Type_vector(ROW_COUNT, ROW_LENGTH, -ROW_LENGTH, MPI_INT, &reversed);
    MPI_Type_create_hindexed_block(1, 1, &address, reversed, &absolute);
    MPI_Type_commit(&absolute);
    MPI_File file = open_file(MPI_COMM_SELF, name, TEMPORARY_MODE);
    CHECK_OK(MPI_File_write_at(file, 1LL << 40, MPI_BOTTOM, 1, absolute, MPI_STATUS_IGNORE));
    CHECK_OK(MPI_File_read_at(file, 1LL << 40, actual, ROW_COUNT * ROW_LENGTH, MPI_INT, MPI_STATUS_IGNORE));
    for (int row = 0; row < ROW_COUNT; row++) CHECK_OK(memcmp(actual[row], rows[ROW_COUNT - 1 - row], sizeof *rows));
    CHECK_OK(MPI_File_close(&file));
    MPI_Type_free(&reversed);
    MPI_Type_free(&absolute);
}

static void test_short_reads(const char *name) {
    MPI_File file = open_file(MPI_COMM_SELF, name, TEMPORARY_MODE);
    MPI_Status status;
    MPI_Datatype alternating, block, overlapping;
    MPI_Type_create_resized(MPI_CHAR, 0, 2, &alternating);
    MPI_Type_contiguous(4, MPI_CHAR, &block);
    MPI_Type_create_resized(block, 0, 1, &overlapping);
    MPI_Type_commit(&alternating);
    MPI_Type_commit(&overlapping);
    CHECK_OK(MPI_File_write(file, "abcde", 5, MPI_CHAR, &status));
    char contiguous[] = ".......", strided[] = "............", repeated[24];
    CHECK_OK(MPI_File_read_at(file, 0, contiguous, 7, MPI_CHAR, &status));
    CHECK_OK(strcmp(contiguous, "abcde.."));
    CHECK_OK(MPI_File_read_at(file, 2, strided, 6, alternating, &status));
    CHECK_OK(strcmp(strided, "c.d.e......."));
    // The view selects abcd, bcde, and cde before the end of the file. The bytes de after that do not count.
    CHECK_OK(MPI_File_set_view(file, 0, MPI_CHAR, overlapping, "native", MPI_INFO_NULL));
    CHECK_OK(MPI_File_read(file, repeated, sizeof repeated, MPI_CHAR, &status));
    CHECK_EQUAL(get_count(&status, MPI_CHAR), 11);
    CHECK_OK(memcmp(repeated, "abcdbcdecde", 11));
    CHECK_OK(MPI_File_close(&file));
    MPI_Type_free(&alternating);
    MPI_Type_free(&block);
    MPI_Type_free(&overlapping);
}

static char compute_byte(int64_t offset) {
    return 1 + offset % 251;
}

// The ranks interleave short runs over several rounds of aggregation. Each row also has a run that none selects.
static void test_aggregation(const char *name) {
    enum { RUN_BYTES = 3001, ROW_COUNT = 1200, RANK_BYTES = RUN_BYTES * ROW_COUNT, TAIL_BYTES = 7 };
    int row_bytes = (rank_count + 1) * RUN_BYTES, file_bytes = ROW_COUNT * row_bytes;
    char *expected = malloc(RANK_BYTES), *actual = malloc(file_bytes);
    MPI_File file = open_file(MPI_COMM_WORLD, name, TEMPORARY_MODE);
    MPI_Status status;
    if (rank == 1) CHECK_OK(MPI_File_write(file, memset(actual, 255, file_bytes), file_bytes, MPI_BYTE, &status));
    for (int index = 0; index < RANK_BYTES; index++) {
        expected[index] = compute_byte(index / RUN_BYTES * row_bytes + rank * RUN_BYTES + index % RUN_BYTES);
    }
    MPI_Datatype filetype;
    MPI_Type_create_subarray(1, &row_bytes, &(int){RUN_BYTES}, &(int){rank * RUN_BYTES}, MPI_ORDER_C, MPI_BYTE,
                             &filetype);
    MPI_Type_commit(&filetype);
    CHECK_OK(MPI_File_set_view(file, 0, MPI_BYTE, filetype, "native", MPI_INFO_NULL));
    CHECK_OK(MPI_File_write_all(file, expected, RANK_BYTES, MPI_BYTE, &status));
    if (rank == 0) {
        MPI_File reader = open_file(MPI_COMM_SELF, name, MPI_MODE_RDONLY);
        CHECK_OK(MPI_File_read(reader, actual, file_bytes, MPI_BYTE, &status));
        for (int offset = 0; offset < file_bytes; offset++) {
            CHECK_EQUAL(actual[offset], offset % row_bytes < rank_count * RUN_BYTES ? compute_byte(offset) : (char)255);
        }
        CHECK_OK(MPI_File_close(&reader));
    }
    // The file now ends inside the last run of rank 1.
    CHECK_OK(MPI_File_set_size(file, file_bytes - row_bytes + RUN_BYTES + TAIL_BYTES));
    CHECK_OK(MPI_File_read_at_all(file, 0, memset(actual, 254, RANK_BYTES), RANK_BYTES, MPI_BYTE, &status));
    int expected_count = rank == 0 ? RANK_BYTES : RANK_BYTES - RUN_BYTES + (rank == 1 ? TAIL_BYTES : 0);
    CHECK_EQUAL(get_count(&status, MPI_BYTE), expected_count);
    CHECK_OK(memcmp(actual, expected, expected_count));
    for (int index = expected_count; index < RANK_BYTES; index++) CHECK_EQUAL(actual[index], (char)254);
    CHECK_OK(MPI_File_close(&file));
    MPI_Type_free(&filetype);
    free(expected);
    free(actual);
}

static void test_access_modes(const char *name) {
    MPI_File file;
    MPI_Offset offset;
    CHECK_EQUAL(MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDONLY, MPI_INFO_NULL, &file), MPI_ERR_NO_SUCH_FILE);
    CHECK(file == MPI_FILE_NULL);
    CHECK_EQUAL(MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE, MPI_INFO_NULL, &file), MPI_ERR_AMODE);
    CHECK_EQUAL(MPI_File_open(MPI_COMM_WORLD, "epochstore:x", MPI_MODE_RDWR, MPI_INFO_NULL, &file), MPI_ERR_BAD_FILE);
    file = open_file(MPI_COMM_WORLD, name, MPI_MODE_WRONLY | MPI_MODE_CREATE);
    CHECK_OK(MPI_File_write_at(file, rank, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    CHECK_EQUAL(MPI_File_read(file, &offset, 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_ACCESS);
    CHECK_OK(MPI_File_close(&file));
    CHECK_EQUAL(MPI_File_open(MPI_COMM_WORLD, name, TEMPORARY_MODE, MPI_INFO_NULL, &file), MPI_ERR_FILE_EXISTS);
    int differing_mode = rank == 0 ? MPI_MODE_RDWR : MPI_MODE_RDONLY;
    CHECK_EQUAL(MPI_File_open(MPI_COMM_WORLD, name, differing_mode, MPI_INFO_NULL, &file), MPI_ERR_NOT_SAME);
    file = open_file(MPI_COMM_WORLD, name, MPI_MODE_RDONLY | MPI_MODE_APPEND);
    CHECK_OK(MPI_File_get_position(file, &offset));
    CHECK_EQUAL(offset, rank_count);
    CHECK_EQUAL(MPI_File_write(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_READ_ONLY);
    CHECK_EQUAL(MPI_File_set_size(file, 0), MPI_ERR_READ_ONLY);
    CHECK_OK(MPI_File_close(&file));

    // One rank's queued write fails, and every rank's close reports it.
    file = open_file(MPI_COMM_WORLD, name, MPI_MODE_WRONLY);
    if (rank == 1) {
        CHECK_OK(MPI_File_delete(name, MPI_INFO_NULL));
        CHECK_OK(MPI_File_write(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    }
    CHECK_EQUAL(MPI_File_close(&file), MPI_ERR_NO_SUCH_FILE);
}

static void test_errors(const char *name) {
    MPI_File file = open_file(MPI_COMM_WORLD, name, TEMPORARY_MODE), closed_file = file;
#if MPI_VERSION >= 5
    CHECK(MPI_File_fromint(MPI_File_toint(file)) == file);
#endif
    MPI_Errhandler handler;
    MPI_File_create_errhandler(record_error, &handler);
    CHECK_OK(MPI_File_set_errhandler(file, handler));
    MPI_Errhandler_free(&handler);
    CHECK_OK(MPI_File_get_errhandler(file, &handler));
    MPI_Errhandler_free(&handler);
    CHECK_EQUAL(MPI_File_set_atomicity(file, true), MPI_ERR_UNSUPPORTED_OPERATION);
    CHECK(handled_file == file && handled_error == MPI_ERR_UNSUPPORTED_OPERATION);
    CHECK_OK(MPI_File_call_errhandler(file, MPI_ERR_OTHER));
    CHECK_EQUAL(handled_error, MPI_ERR_OTHER);
    CHECK_EQUAL(MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_UNSUPPORTED_OPERATION);
    CHECK_EQUAL(MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "external32", MPI_INFO_NULL), MPI_ERR_UNSUPPORTED_DATAREP);
    CHECK_EQUAL(MPI_File_set_view(file, 0, MPI_INT, MPI_SHORT, "native", MPI_INFO_NULL), MPI_ERR_TYPE);
    CHECK_EQUAL(MPI_File_write_at(file, -1, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_ARG);
    CHECK_EQUAL(MPI_File_write_at(file, INT64_MAX, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_ARG);
    CHECK_EQUAL(MPI_File_write(file, NULL, 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_ERR_BUFFER);
    CHECK_EQUAL(MPI_File_write_all(file, "x", -rank, MPI_CHAR, MPI_STATUS_IGNORE), rank ? MPI_ERR_COUNT : MPI_SUCCESS);
    CHECK_EQUAL(MPI_File_seek(file, -1, MPI_SEEK_SET), MPI_ERR_ARG);
    CHECK_EQUAL(MPI_File_set_size(file, rank), MPI_ERR_ARG);
    CHECK_EQUAL(get_size(file), 0);
    CHECK_OK(MPI_File_close(&file));
    CHECK_EQUAL(MPI_File_sync(closed_file), MPI_ERR_FILE);
}

static void test_local_file(const char *name) {
    MPI_File file = open_file(MPI_COMM_WORLD, name, MPI_MODE_WRONLY | MPI_MODE_CREATE);
    CHECK(MPI_File_f2c(MPI_File_c2f(file)) == file);
    CHECK_OK(MPI_File_write_at_all(file, rank, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    CHECK_OK(MPI_File_close(&file));
    MPI_Barrier(MPI_COMM_WORLD);
    FILE *stream = fopen(name, "r");
    CHECK(stream);
    for (int index = 0; index <= rank_count; index++) CHECK_EQUAL(fgetc(stream), index < rank_count ? 'x' : EOF);
    fclose(stream);
}

int main(int argument_count, char **arguments) {
    initialize_mpi();
    CHECK(argument_count == 3 && rank_count >= 2);
    test_visibility(arguments[1]);
    test_sizes_and_pointers(arguments[1]);
    if (rank == 0) test_reversed_memory(arguments[1]);
    if (rank == 0) test_short_reads(arguments[1]);
    test_aggregation(arguments[1]);
    test_access_modes(arguments[1]);
    test_errors(arguments[1]);
    test_local_file(arguments[2]);
    return MPI_Finalize();
}
