// Assertions and start-up for the MPI test programs.
#pragma once

#include <mpi.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int rank, rank_count;
// Identifies the iteration in the message of a failure.
static int case_index;

static inline void check_equal(long long actual, long long expected, const char *text, const char *source, int line) {
    if (actual == expected) return;
    fprintf(stderr, "%s:%d: rank %d, case %d: %s is %lld, expected %lld\n", source, line, rank, case_index, text,
            actual, expected);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

#define CHECK_EQUAL(actual, expected) check_equal(actual, expected, #actual, __FILE__, __LINE__)
#define CHECK(condition) CHECK_EQUAL((bool)(condition), true)
#define CHECK_OK(call) CHECK_EQUAL(call, 0)

static inline void initialize_mpi(void) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
}

static inline MPI_File open_file(MPI_Comm communicator, const char *name, int access_mode) {
    MPI_File file;
    CHECK_OK(MPI_File_open(communicator, name, access_mode, MPI_INFO_NULL, &file));
    return file;
}

static inline MPI_Offset get_size(MPI_File file) {
    MPI_Offset size;
    CHECK_OK(MPI_File_get_size(file, &size));
    return size;
}

static inline int get_count(const MPI_Status *status, MPI_Datatype type) {
    int count;
    MPI_Get_count(status, type, &count);
    return count;
}
