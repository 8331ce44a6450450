// Usage: parallel_hdf5 write|read FILE
//
// Writes contiguous, chunked and compressed datasets by columns, and verifies them by rows: directly after each write,
// without a flush, and in a later run on any rank count.

#include <hdf5.h>

#include "check.h"

enum { SIDE_LENGTH = 150, DATASET_COUNT = 6 };
enum { CONTIGUOUS, CHUNKED, COMPRESSED, STORAGE_KIND_COUNT };

// Writes or verifies this rank's part of a dataset.
static void transfer_part(hid_t dataset, bool is_write, bool is_collective) {
    static int expected[SIDE_LENGTH * SIDE_LENGTH], actual[SIDE_LENGTH * SIDE_LENGTH];
    hsize_t starts[2] = {0}, counts[] = {SIDE_LENGTH, SIDE_LENGTH};
    int dimension = is_write ? 1 : 0;
    starts[dimension] = SIDE_LENGTH * rank / rank_count;
    counts[dimension] = SIDE_LENGTH * (rank + 1) / rank_count - starts[dimension];
    for (hsize_t index = 0; index < counts[0] * counts[1]; index++) {
        expected[index] =
            (case_index * SIDE_LENGTH + starts[0] + index / counts[1]) * SIDE_LENGTH + starts[1] + index % counts[1];
    }
    hid_t file_space = H5Dget_space(dataset), memory_space = H5Screate_simple(2, counts, NULL);
    hid_t properties = H5Pcreate(H5P_DATASET_XFER);
    CHECK_OK(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, starts, NULL, counts, NULL));
    CHECK_OK(H5Pset_dxpl_mpio(properties, is_collective ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT));
    if (is_write) {
        CHECK_OK(H5Dwrite(dataset, H5T_NATIVE_INT, memory_space, file_space, properties, expected));
    } else {
        CHECK_OK(H5Dread(dataset, H5T_NATIVE_INT, memory_space, file_space, properties, actual));
        CHECK_OK(memcmp(actual, expected, counts[0] * counts[1] * sizeof(int)));
    }
    CHECK_OK(H5Pclose(properties) | H5Sclose(file_space) | H5Sclose(memory_space));
}

static hid_t write_dataset(hid_t file, const char *name) {
    int storage = case_index % STORAGE_KIND_COUNT, fill_value = -1;
    hsize_t shape[] = {SIDE_LENGTH, SIDE_LENGTH}, chunk_shape[] = {40, 64};
    hid_t space = H5Screate_simple(2, shape, NULL), properties = H5Pcreate(H5P_DATASET_CREATE);
    // One rank writes the fill value, and the others overwrite it.
    CHECK_OK(H5Pset_fill_value(properties, H5T_NATIVE_INT, &fill_value));
    if (storage != CONTIGUOUS) CHECK_OK(H5Pset_chunk(properties, 2, chunk_shape));
    if (storage == COMPRESSED) CHECK_OK(H5Pset_deflate(properties, 1));
    hid_t dataset = H5Dcreate2(file, name, H5T_NATIVE_INT, space, H5P_DEFAULT, properties, H5P_DEFAULT);
    CHECK_OK(H5Pclose(properties) | H5Sclose(space));
    transfer_part(dataset, true, storage == COMPRESSED || case_index < STORAGE_KIND_COUNT);
    MPI_Barrier(MPI_COMM_WORLD);
    return dataset;
}

int main(int argument_count, char **arguments) {
    initialize_mpi();
    CHECK_EQUAL(argument_count, 3);
    bool is_write = strcmp(arguments[1], "write") == 0;
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    CHECK_OK(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL));
    hid_t file = is_write ? H5Fcreate(arguments[2], H5F_ACC_TRUNC, H5P_DEFAULT, access)
                          : H5Fopen(arguments[2], H5F_ACC_RDONLY, access);
    CHECK(file >= 0);
    for (case_index = 0; case_index < DATASET_COUNT; case_index++) {
        char name[] = {'a' + case_index, '\0'};
        hid_t dataset = is_write ? write_dataset(file, name) : H5Dopen2(file, name, H5P_DEFAULT);
        transfer_part(dataset, false, case_index % 2);
        CHECK_OK(H5Dclose(dataset));
    }
    CHECK_OK(H5Fclose(file) | H5Pclose(access));
    return MPI_Finalize();
}
