// Usage: hdf5_model INPUT|- OUTPUT STEP_COUNT [SERVER_PID]
//
// A diffusion model that restarts from the checkpoint INPUT with HDF5's default independent reads, advances, and writes the
// checkpoint OUTPUT. It sends SIGKILL to SERVER_PID when it has written half of the variables.

#include <hdf5.h>
#include <signal.h>

#include "check.h"

enum { VARIABLE_COUNT = 10, ROW_COUNT = 96, COLUMN_COUNT = 1201 };

// Each rank owns a range of columns, so its part of a variable is strided in the file.
static hsize_t starts[2], counts[2] = {ROW_COUNT};
static double fields[VARIABLE_COUNT][ROW_COUNT * COLUMN_COUNT];

static void transfer_checkpoint(const char *name, bool is_write, pid_t server_pid) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE);
    hid_t collective = H5Pcreate(H5P_DATASET_XFER);
    CHECK_OK(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL) | H5Pset_dxpl_mpio(collective, H5FD_MPIO_COLLECTIVE));
    // Equal fields then give equal files.
    CHECK_OK(H5Pset_obj_track_times(creation, false));
    hid_t file = is_write ? H5Fcreate(name, H5F_ACC_TRUNC, H5P_DEFAULT, access) : H5Fopen(name, H5F_ACC_RDONLY, access);
    CHECK(file >= 0);
    hid_t space = H5Screate_simple(2, (hsize_t[]){ROW_COUNT, COLUMN_COUNT}, NULL);
    hid_t memory_space = H5Screate_simple(2, counts, NULL), type = H5T_NATIVE_DOUBLE;
    CHECK_OK(H5Sselect_hyperslab(space, H5S_SELECT_SET, starts, NULL, counts, NULL));
    for (int variable = 0; variable < VARIABLE_COUNT; variable++) {
        char variable_name[] = {'a' + variable, '\0'};
        hid_t dataset = is_write ? H5Dcreate2(file, variable_name, type, space, H5P_DEFAULT, creation, H5P_DEFAULT)
                                 : H5Dopen2(file, variable_name, H5P_DEFAULT);
        if (is_write) {
            hid_t transfer = variable % 2 ? H5P_DEFAULT : collective;
            CHECK_OK(H5Dwrite(dataset, type, memory_space, space, transfer, fields[variable]));
            // The independent write of this variable is still queued.
            if (rank == 0 && server_pid > 0 && variable == VARIABLE_COUNT / 2) CHECK_OK(kill(server_pid, SIGKILL));
        } else {
            CHECK_OK(H5Dread(dataset, type, memory_space, space, H5P_DEFAULT, fields[variable]));
        }
        CHECK_OK(H5Dclose(dataset));
    }
    CHECK_OK(H5Sclose(space) | H5Sclose(memory_space) | H5Pclose(access) | H5Pclose(creation) | H5Pclose(collective));
    CHECK_OK(H5Fclose(file));
}

int main(int argument_count, char **arguments) {
    initialize_mpi();
    CHECK(argument_count == 4 || argument_count == 5);
    starts[1] = COLUMN_COUNT * rank / rank_count;
    counts[1] = COLUMN_COUNT * (rank + 1) / rank_count - starts[1];
    bool is_restart = strcmp(arguments[1], "-") != 0;
    if (is_restart) transfer_checkpoint(arguments[1], false, 0);
    for (int variable = 0; variable < VARIABLE_COUNT; variable++) {
        double *field = fields[variable];
        for (hsize_t index = 0; !is_restart && index < ROW_COUNT * counts[1]; index++)
            field[index] = (index / counts[1] * 7919 + (starts[1] + index % counts[1]) * 104729 + variable) % 1009;
        for (int step = 0; step < atoi(arguments[3]); step++) {
            for (hsize_t index = counts[1]; index < ROW_COUNT * counts[1]; index++)
                field[index] += 0.1 * (field[index - counts[1]] - field[index]);
        }
    }
    transfer_checkpoint(arguments[2], true, argument_count == 5 ? atoi(arguments[4]) : 0);
    return MPI_Finalize();
}
