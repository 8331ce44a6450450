// Usage: pnetcdf_model INPUT|- OUTPUT STEP_COUNT [SERVER_PID]
//
// A diffusion model that restarts from the checkpoint INPUT, advances, and writes the checkpoint OUTPUT. It sends
// SIGKILL to SERVER_PID when it has written 40% of the variables.

#include <pnetcdf.h>
#include <signal.h>

#include "check.h"

enum { VARIABLE_COUNT = 10, ROW_COUNT = 96, COLUMN_COUNT = 1201 };

// Each rank owns a range of columns, so its part of a variable is strided in the file.
static MPI_Offset starts[3], counts[3] = {1, ROW_COUNT};
static double fields[VARIABLE_COUNT][ROW_COUNT * COLUMN_COUNT];

static void initialize_field(int variable) {
    for (int index = 0; index < ROW_COUNT * counts[2]; index++) {
        fields[variable][index] =
            (index / counts[2] * 7919 + (starts[2] + index % counts[2]) * 104729 + variable) % 1009;
    }
}

static void advance_field(double *field) {
    for (int index = counts[2]; index < ROW_COUNT * counts[2]; index++) {
        field[index] += 0.1 * (field[index - counts[2]] - field[index]);
    }
}

static int read_checkpoint(const char *name) {
    int file, step;
    CHECK_OK(ncmpi_open(MPI_COMM_WORLD, name, NC_NOWRITE, MPI_INFO_NULL, &file));
    CHECK_OK(ncmpi_get_att_int(file, NC_GLOBAL, "step", &step));
    for (int variable = 0; variable < VARIABLE_COUNT; variable++) {
        CHECK_OK(ncmpi_iget_vara_double(file, variable, starts, counts, fields[variable], NULL));
    }
    CHECK_OK(ncmpi_wait_all(file, NC_REQ_ALL, NULL, NULL));
    CHECK_OK(ncmpi_close(file));
    return step;
}

static void write_checkpoint(const char *name, int step, pid_t server_pid) {
    int file, dimensions[3];
    CHECK_OK(ncmpi_create(MPI_COMM_WORLD, name, NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file));
    CHECK_OK(ncmpi_put_att_int(file, NC_GLOBAL, "step", NC_INT, 1, &step));
    CHECK_OK(ncmpi_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]));
    CHECK_OK(ncmpi_def_dim(file, "y", ROW_COUNT, &dimensions[1]));
    CHECK_OK(ncmpi_def_dim(file, "x", COLUMN_COUNT, &dimensions[2]));
    for (int variable = 0; variable < VARIABLE_COUNT; variable++) {
        char variable_name[] = {'a' + variable, '\0'};
        CHECK_OK(ncmpi_def_var(file, variable_name, NC_DOUBLE, 3, dimensions, &(int){0}));
    }
    CHECK_OK(ncmpi_enddef(file));
    for (int variable = 0; variable < VARIABLE_COUNT; variable++) {
        if (rank == 0 && server_pid > 0 && variable == VARIABLE_COUNT * 4 / 10) CHECK_OK(kill(server_pid, SIGKILL));
        CHECK_OK(ncmpi_put_vara_double_all(file, variable, starts, counts, fields[variable]));
    }
    CHECK_OK(ncmpi_close(file));
    CHECK_EQUAL(ncmpi_create(MPI_COMM_WORLD, name, NC_NOCLOBBER, MPI_INFO_NULL, &file), NC_EEXIST);
    // A creation that fails must leave the checkpoint, which the next run reads.
    int invalid_mode = NC_CLOBBER | NC_64BIT_DATA | NC_64BIT_OFFSET;
    CHECK_EQUAL(ncmpi_create(MPI_COMM_WORLD, name, invalid_mode, MPI_INFO_NULL, &file), NC_EINVAL_CMODE);
}

static void test_deletion(const char *checkpoint_name) {
    char name[4096];
    int file, length;
    snprintf(name, sizeof name, "%s.temporary", checkpoint_name);
    CHECK_OK(ncmpi_create(MPI_COMM_SELF, name, NC_NOCLOBBER, MPI_INFO_NULL, &file));
    CHECK_OK(ncmpi_close(file));
    CHECK_OK(ncmpi_open(MPI_COMM_SELF, name, NC_WRITE, MPI_INFO_NULL, &file));
    CHECK_OK(ncmpi_inq_path(file, &length, NULL));
    CHECK_EQUAL(length, strlen(name));
    char actual_name[length + 1];
    CHECK_OK(ncmpi_inq_path(file, NULL, actual_name));
    CHECK_OK(strcmp(actual_name, name));
    CHECK_OK(ncmpi_close(file));
    CHECK_OK(ncmpi_delete(name, MPI_INFO_NULL));
    CHECK_EQUAL(ncmpi_open(MPI_COMM_SELF, name, NC_NOWRITE, MPI_INFO_NULL, &file), NC_ENOENT);
}

int main(int argument_count, char **arguments) {
    initialize_mpi();
    CHECK(argument_count == 4 || argument_count == 5);
    starts[2] = COLUMN_COUNT * rank / rank_count;
    counts[2] = COLUMN_COUNT * (rank + 1) / rank_count - starts[2];
    for (int variable = 0; variable < VARIABLE_COUNT; variable++) initialize_field(variable);
    int step = strcmp(arguments[1], "-") == 0 ? 0 : read_checkpoint(arguments[1]);
    for (int last_step = step + atoi(arguments[3]); step < last_step; step++) {
        for (int variable = 0; variable < VARIABLE_COUNT; variable++) advance_field(fields[variable]);
    }
    write_checkpoint(arguments[2], step, argument_count == 5 ? atoi(arguments[4]) : 0);
    if (rank == 0) test_deletion(arguments[2]);
    return MPI_Finalize();
}
