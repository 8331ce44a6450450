// Usage: PROGRAM LIBRARY {write,read} NAME {collective,independent,compressed} VARIABLE_COUNT NZ NY NX. Prints the seconds.
// The values are float64 hashes. With -DUSE_FIELDS they are the float32 volumes of ranks/fields.py, in the file $FIELDS_PATH.
#include <err.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#define REQUIRE(condition) do { if (!(condition)) errx(1, "line %d: %s is false", __LINE__, #condition); } while (0)
#define CONVERT(type, array) ((type[]){array[0], array[1], array[2]})
#define FOR_EACH_VARIABLE for (int index = 0; index < variable_count; index++)

#ifdef USE_FIELDS
#define SELECT_BY_TYPE(for_float, for_double) for_float
#else
#define SELECT_BY_TYPE(for_float, for_double) for_double
#endif
#define NATIVE_TYPE SELECT_BY_TYPE(EPOCHSTORE_FLOAT32, EPOCHSTORE_FLOAT64)
#define HDF5_TYPE SELECT_BY_TYPE(H5T_NATIVE_FLOAT, H5T_NATIVE_DOUBLE)
#define MPI_TYPE SELECT_BY_TYPE(MPI_FLOAT, MPI_DOUBLE)
typedef SELECT_BY_TYPE(float, double) element;

static int rank, is_write, is_collective, is_compressed, variable_count;
static int64_t shape[3], start[3], count[3], largest_count[3], element_count = 1;
static element **values;
static char (*names)[16];

#ifdef USE_ADIOS2
#include <adios2_c.h>
#include <fcntl.h>
#include <ftw.h>
#include <unistd.h>

static int sync_path(const char *path, const struct stat *status, int type) {
    int descriptor = open(path, O_RDONLY);
    return descriptor < 0 || fsync(descriptor) || close(descriptor);
}

static void transfer_variables(const char *library, const char *path) {
    adios2_adios *adios = adios2_init_mpi(MPI_COMM_WORLD);
    adios2_io *io = adios2_declare_io(adios, "io");
    adios2_operator *codec = is_compressed ? adios2_define_operator(adios, "codec", "blosc") : NULL;
    REQUIRE(!adios2_set_engine(io, "BP5"));
    adios2_engine *engine = adios2_open(io, path, is_write ? adios2_mode_write : adios2_mode_readRandomAccess);
    FOR_EACH_VARIABLE {
        if (is_write) {
            adios2_variable *variable = adios2_define_variable(io, names[index], SELECT_BY_TYPE(adios2_type_float, adios2_type_double),
                3, CONVERT(size_t, shape), CONVERT(size_t, start), CONVERT(size_t, count), adios2_constant_dims_true);
            if (is_compressed) {
                size_t operation;
                REQUIRE(!adios2_add_operation(&operation, variable, codec, "compressor", "zstd"));
                REQUIRE(!adios2_set_operation_parameter(variable, operation, "clevel", "1"));
                REQUIRE(!adios2_set_operation_parameter(variable, operation, "doshuffle", "BLOSC_SHUFFLE"));
            }
            REQUIRE(!adios2_put(engine, variable, values[index], adios2_mode_deferred));
        } else {
            adios2_variable *variable = adios2_inquire_variable(io, names[index]);
            REQUIRE(!adios2_set_selection(variable, 3, CONVERT(size_t, start), CONVERT(size_t, count)));
            REQUIRE(!adios2_get(engine, variable, values[index], adios2_mode_deferred));
        }
    }
    REQUIRE(!adios2_close(engine));
    MPI_Barrier(MPI_COMM_WORLD);
    if (is_write && rank == 0) REQUIRE(!ftw(path, sync_path, 4));
}
#else
#include <epochstore_mpi.h>
#include <hdf5.h>
#include <pnetcdf.h>

static void transfer_native(const char *container, int is_incremental) {
    epochstore_handle run, checkpoint;
    epochstore_selection block = {.dimension_count = 3, .start = start, .count = count};
    size_t byte_count = element_count * sizeof(element);
    REQUIRE(!epochstore_open_run(NULL, container, 0, &run));
    if (!is_write) {
        REQUIRE(!epochstore_mpi_open_checkpoint(MPI_COMM_WORLD, run, NULL, &checkpoint));
        FOR_EACH_VARIABLE REQUIRE(!epochstore_get(checkpoint, names[index], &block, NATIVE_TYPE, values[index], byte_count));
        REQUIRE(!epochstore_mpi_close(MPI_COMM_WORLD, checkpoint));
        return;
    }
    REQUIRE(!epochstore_mpi_begin_checkpoint(MPI_COMM_WORLD, run, 1, NULL, &checkpoint));
    FOR_EACH_VARIABLE {
        epochstore_variable variable = {names[index], NATIVE_TYPE, 3, shape, .is_incremental = is_incremental};
        REQUIRE(!epochstore_define(checkpoint, &variable));
        REQUIRE(!epochstore_put(checkpoint, names[index], &block, NATIVE_TYPE, values[index], byte_count, 0));
    }
    REQUIRE(!epochstore_mpi_commit(MPI_COMM_WORLD, checkpoint, EPOCHSTORE_OK));
}

static void transfer_hdf5(const char *path) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), transfer = H5Pcreate(H5P_DATASET_XFER);
    hid_t creation = H5Pcreate(H5P_DATASET_CREATE);
    if (is_compressed) {
        REQUIRE(H5Pset_chunk(creation, 3, CONVERT(hsize_t, largest_count)) >= 0 && H5Pset_fill_time(creation, H5D_FILL_TIME_NEVER) >= 0);
        REQUIRE(H5Pset_shuffle(creation) >= 0 && H5Pset_deflate(creation, 1) >= 0);
    }
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_dxpl_mpio(transfer, is_collective ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT);
    hid_t file = is_write ? H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access) : H5Fopen(path, H5F_ACC_RDONLY, access);
    hid_t space = H5Screate_simple(3, CONVERT(hsize_t, shape), NULL), memory = H5Screate_simple(3, CONVERT(hsize_t, count), NULL);
    H5Sselect_hyperslab(space, H5S_SELECT_SET, CONVERT(hsize_t, start), NULL, CONVERT(hsize_t, count), NULL);
    FOR_EACH_VARIABLE {
        hid_t dataset = is_write ? H5Dcreate2(file, names[index], HDF5_TYPE, space, H5P_DEFAULT, creation, H5P_DEFAULT)
                                 : H5Dopen2(file, names[index], H5P_DEFAULT);
        if (is_write) REQUIRE(H5Dwrite(dataset, HDF5_TYPE, memory, space, transfer, values[index]) >= 0);
        else REQUIRE(H5Dread(dataset, HDF5_TYPE, memory, space, transfer, values[index]) >= 0);
        H5Dclose(dataset);
    }
    if (is_write) REQUIRE(H5Fflush(file, H5F_SCOPE_GLOBAL) >= 0);  // Calls MPI_File_sync.
    REQUIRE(H5Fclose(file) >= 0);
}

static void transfer_pnetcdf(const char *path) {
    int file, dimension_ids[3], variable_id;
    if (is_write) {
        REQUIRE(!ncmpi_create(MPI_COMM_WORLD, path, NC_64BIT_DATA, MPI_INFO_NULL, &file));
        for (int axis = 0; axis < 3; axis++) REQUIRE(!ncmpi_def_dim(file, (char[]){"zyx"[axis], 0}, shape[axis], &dimension_ids[axis]));
        FOR_EACH_VARIABLE REQUIRE(!ncmpi_def_var(file, names[index], SELECT_BY_TYPE(NC_FLOAT, NC_DOUBLE), 3, dimension_ids, &variable_id));
        REQUIRE(!ncmpi_enddef(file));
        FOR_EACH_VARIABLE
            REQUIRE(!ncmpi_put_vara_all(file, index, CONVERT(MPI_Offset, start), CONVERT(MPI_Offset, count), values[index], element_count, MPI_TYPE));
        REQUIRE(!ncmpi_sync(file));
    } else {
        REQUIRE(!ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file));
        FOR_EACH_VARIABLE
            REQUIRE(!ncmpi_get_vara_all(file, index, CONVERT(MPI_Offset, start), CONVERT(MPI_Offset, count), values[index], element_count, MPI_TYPE));
    }
    REQUIRE(!ncmpi_close(file));
}

static void transfer_mpiio(const char *path) {
    MPI_File file;
    MPI_Datatype view;
    MPI_Type_create_subarray(3, CONVERT(int, shape), CONVERT(int, count), CONVERT(int, start), MPI_ORDER_C, MPI_TYPE, &view);
    MPI_Type_commit(&view);
    REQUIRE(!MPI_File_open(MPI_COMM_WORLD, path, is_write ? MPI_MODE_CREATE | MPI_MODE_WRONLY : MPI_MODE_RDONLY, MPI_INFO_NULL, &file));
    REQUIRE(!MPI_File_set_view(file, 0, MPI_TYPE, view, "native", MPI_INFO_NULL));
    FOR_EACH_VARIABLE {
        MPI_Status status;
        if (is_write) REQUIRE(!(is_collective ? MPI_File_write_all : MPI_File_write)(file, values[index], element_count, MPI_TYPE, &status));
        else REQUIRE(!(is_collective ? MPI_File_read_all : MPI_File_read)(file, values[index], element_count, MPI_TYPE, &status));
    }
    if (is_write) REQUIRE(!MPI_File_sync(file));
    REQUIRE(!MPI_File_close(&file));
}

static void transfer_variables(const char *library, const char *name) {
    if (!strcmp(library, "hdf5")) transfer_hdf5(name);
    else if (!strcmp(library, "pnetcdf")) transfer_pnetcdf(name);
    else if (!strcmp(library, "mpiio")) transfer_mpiio(name);
    else transfer_native(name, !strcmp(library, "incremental"));
}
#endif

#ifdef USE_FIELDS
// The volumes repeat along each axis, and over the variables.
static element get_value(int index, int64_t z, int64_t y, int64_t x) {
    static struct { int64_t time_count, field_count, shape[3]; } header;
    static element *volumes;
    if (!volumes) {
        FILE *file = fopen(getenv("FIELDS_PATH"), "rb");
        REQUIRE(file && fread(&header, sizeof header, 1, file) == 1);
        size_t value_count = header.field_count * header.shape[0] * header.shape[1] * header.shape[2];
        REQUIRE((volumes = calloc(value_count, sizeof(element))) && fread(volumes, sizeof(element), value_count, file) == value_count);
    }
    int64_t plane = index % header.field_count * header.shape[0] + z % header.shape[0];
    return volumes[(plane * header.shape[1] + y % header.shape[1]) * header.shape[2] + x % header.shape[2]];
}
#else
static element get_value(int index, int64_t z, int64_t y, int64_t x) {
    uint64_t hash = 1 + ((index * shape[0] + z) * shape[1] + y) * shape[2] + x;
    for (int round = 0; round < 3; round++) hash = (hash ^ hash >> 29) * 0x9e3779b97f4a7c15;
    return 1 + (hash >> 11);
}
#endif

static element compute_value(int index, int64_t offset) {
    return get_value(index, offset / count[2] / count[1], start[1] + offset / count[2] % count[1], start[2] + offset % count[2]);
}

int main(int argc, char **argv) {
    int rank_count, grid[3] = {1, 0, 0};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    MPI_Dims_create(rank_count, 3, grid);
    is_write = !strcmp(argv[2], "write"), variable_count = atoi(argv[5]);
    is_collective = strcmp(argv[4], "independent") != 0, is_compressed = !strcmp(argv[4], "compressed");
    // The longer side of the grid divides x, so that another rank count cuts the writers' rows.
    int part_counts[3] = {1, grid[2], grid[1]}, part_indexes[3] = {0, rank / grid[1], rank % grid[1]};
    for (int axis = 0; axis < 3; axis++) {
        shape[axis] = atol(argv[6 + axis]);
        start[axis] = shape[axis] * part_indexes[axis] / part_counts[axis];
        count[axis] = shape[axis] * (part_indexes[axis] + 1) / part_counts[axis] - start[axis];
        largest_count[axis] = (shape[axis] + part_counts[axis] - 1) / part_counts[axis];
        element_count *= count[axis];
    }
    REQUIRE((values = calloc(variable_count, sizeof *values)) && (names = calloc(variable_count, sizeof *names)));
    FOR_EACH_VARIABLE {
        sprintf(names[index], "v%d", index);
        REQUIRE((values[index] = malloc(element_count * sizeof(element))));
        for (int64_t offset = 0; offset < element_count; offset++) values[index][offset] = is_write ? compute_value(index, offset) : -1;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    double start_time = MPI_Wtime();
    transfer_variables(argv[1], argv[3]);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("%.6f\n", MPI_Wtime() - start_time);
    FOR_EACH_VARIABLE
        for (int64_t offset = 0; offset < element_count; offset++)
            REQUIRE(!memcmp(&values[index][offset], &(element){compute_value(index, offset)}, sizeof(element)));
    return MPI_Finalize();
}
