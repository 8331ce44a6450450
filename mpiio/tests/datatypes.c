// Usage: datatypes FILE CASE_COUNT
//
// Writes and reads through seeded random views and memory datatypes with every kind of call. The expected bytes come
// from the MPI library's MPI_Pack and MPI_Unpack. FILE may be local, which checks this test against native MPI-IO.

#include "check.h"

enum { CALL_KIND_COUNT = 10, BLOCK_COUNT = 3, TILE_COUNT = 3, BACKGROUND_BYTE = 127 };

// All ranks draw the same sequence.
static unsigned short random_state[3];

static int draw_integer(int low, int high) {
    return low + nrand48(random_state) % (high - low + 1);
}

static char *draw_bytes(size_t length) {
    char *bytes = malloc(length + 1);
    for (size_t index = 0; index < length; index++) bytes[index] = draw_integer(1, 255);
    return bytes;
}

static MPI_Aint get_extent(MPI_Datatype type) {
    MPI_Aint lower_bound, extent;
    MPI_Type_get_extent(type, &lower_bound, &extent);
    return extent;
}

static MPI_Aint get_true_end(MPI_Datatype type) {
    MPI_Aint lower_bound, extent;
    MPI_Type_get_true_extent(type, &lower_bound, &extent);
    return lower_bound + extent;
}

static int get_type_size(MPI_Datatype type) {
    int size;
    MPI_Type_size(type, &size);
    return size;
}

// Consumes `type`.
static MPI_Datatype resize_type(MPI_Datatype type, MPI_Aint extent) {
    MPI_Datatype resized;
    MPI_Type_create_resized(type, 0, extent, &resized);
    MPI_Type_free(&type);
    MPI_Type_commit(&resized);
    return resized;
}

static void draw_array(MPI_Datatype element, MPI_Datatype *type) {
    int dimension_count = draw_integer(1, 3), order = draw_integer(0, 1) ? MPI_ORDER_C : MPI_ORDER_FORTRAN;
    int sizes[3], counts[3], starts[3], distributions[3], block_lengths[3], grid[3], process_count = 1;
    for (int index = 0; index < dimension_count; index++) {
        sizes[index] = draw_integer(3, 9 - 2 * dimension_count);
        counts[index] = draw_integer(1, sizes[index]);
        starts[index] = draw_integer(0, sizes[index] - counts[index]);
        distributions[index] =
            (int[]){MPI_DISTRIBUTE_NONE, MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_CYCLIC}[draw_integer(0, 2)];
        bool has_block_length = distributions[index] == MPI_DISTRIBUTE_CYCLIC && draw_integer(0, 1);
        block_lengths[index] = has_block_length ? 2 : MPI_DISTRIBUTE_DFLT_DARG;
        grid[index] = distributions[index] == MPI_DISTRIBUTE_NONE ? 1 : 2;
        process_count *= grid[index];
    }
#if MPI_VERSION >= 4
    MPI_Count large[3][3];
    for (int index = 0; index < dimension_count; index++) {
        large[0][index] = sizes[index], large[1][index] = counts[index], large[2][index] = starts[index];
    }
    int large_kind = draw_integer(0, 3);
    if (large_kind == 0)
        MPI_Type_create_subarray_c(dimension_count, large[0], large[1], large[2], order, element, type);
    if (large_kind == 1) {
        MPI_Type_create_darray_c(process_count, process_count - 1, dimension_count, large[0], distributions,
                                 block_lengths, grid, order, element, type);
    }
    if (large_kind <= 1) return;
#endif
    if (draw_integer(0, 1)) {
        MPI_Type_create_subarray(dimension_count, sizes, counts, starts, order, element, type);
    } else {
        MPI_Type_create_darray(process_count, draw_integer(0, process_count - 1), dimension_count, sizes, distributions,
                               block_lengths, grid, order, element, type);
    }
}

// Returns a derived type without overlaps or negative offsets. A filetype's offsets also ascend.
static MPI_Datatype draw_type(int depth, bool is_filetype, int leaf_length) {
    MPI_Datatype type;
    if (depth == 0) {
        MPI_Datatype leaves[] = {MPI_BYTE, MPI_SHORT, MPI_DOUBLE, MPI_SHORT_INT, MPI_DOUBLE_INT};
        MPI_Type_contiguous(leaf_length, leaves[draw_integer(0, is_filetype ? 2 : 4)], &type);
        return type;
    }
    MPI_Datatype element = draw_type(depth - 1, is_filetype, leaf_length);
    MPI_Datatype members[] = {element, MPI_BYTE, element};
    MPI_Aint extent = get_extent(element), offsets[BLOCK_COUNT];
    int count = draw_integer(1, BLOCK_COUNT), lengths[BLOCK_COUNT], indexes[BLOCK_COUNT];
    bool is_reversed = !is_filetype && draw_integer(0, 1);
    for (int block = 0, next_index = 0; block < count; block++, next_index += 2) {
        int index = is_reversed ? count - 1 - block : block;
        lengths[index] = draw_integer(index == 1 && !is_filetype ? 0 : 1, 2);
        indexes[index] = next_index += draw_integer(0, 1);
        offsets[index] = indexes[index] * extent;
    }
    switch (draw_integer(0, 11)) {
        case 0:
            MPI_Type_contiguous(count, element, &type);
            break;
        case 1:
            MPI_Type_vector(count, lengths[0], draw_integer(2, 3), element, &type);
            break;
        case 2:
            MPI_Type_create_hvector(count, lengths[0], 2 * extent + 8 * draw_integer(0, 2), element, &type);
            break;
        case 3:
            MPI_Type_indexed(count, lengths, indexes, element, &type);
            break;
        case 4:
            MPI_Type_create_hindexed(count, lengths, offsets, element, &type);
            break;
        case 5:
            MPI_Type_create_indexed_block(count, lengths[0], indexes, element, &type);
            break;
        case 6:
            MPI_Type_create_hindexed_block(count, lengths[0], offsets, element, &type);
            break;
        case 7:
            MPI_Type_create_struct(count, lengths, offsets, members, &type);
            break;
        case 8:
            MPI_Type_dup(element, &type);
            break;
        default:
            draw_array(element, &type);
    }
    MPI_Type_free(&element);
    // The next level assumes that all bytes lie between 0 and the extent.
    if (get_true_end(type) <= get_extent(type) && draw_integer(0, 3)) return type;
    return resize_type(type, (get_true_end(type) / 8 + 1) * 8);
}

#define DEFINE_TRANSFER(verb)                                                                          \
    static int verb##_with_kind(int kind, MPI_File file, MPI_Offset offset, void *data, int count,     \
                                MPI_Datatype type) {                                                   \
        MPI_Status status;                                                                             \
        MPI_Request request = MPI_REQUEST_NULL;                                                        \
        CHECK_OK(MPI_File_seek(file, kind % 2 ? 0 : offset, MPI_SEEK_SET));                            \
        if (kind == 0) CHECK_OK(MPI_File_##verb(file, data, count, type, &status));                    \
        if (kind == 1) CHECK_OK(MPI_File_##verb##_at(file, offset, data, count, type, &status));       \
        if (kind == 2) CHECK_OK(MPI_File_##verb##_all(file, data, count, type, &status));              \
        if (kind == 3) CHECK_OK(MPI_File_##verb##_at_all(file, offset, data, count, type, &status));   \
        if (kind == 4) CHECK_OK(MPI_File_##verb##_all_begin(file, data, count, type));                 \
        if (kind == 4) CHECK_OK(MPI_File_##verb##_all_end(file, data, &status));                       \
        if (kind == 5) CHECK_OK(MPI_File_##verb##_at_all_begin(file, offset, data, count, type));      \
        if (kind == 5) CHECK_OK(MPI_File_##verb##_at_all_end(file, data, &status));                    \
        if (kind == 6) CHECK_OK(MPI_File_i##verb(file, data, count, type, &request));                  \
        if (kind == 7) CHECK_OK(MPI_File_i##verb##_at(file, offset, data, count, type, &request));     \
        if (kind == 8) CHECK_OK(MPI_File_i##verb##_all(file, data, count, type, &request));            \
        if (kind == 9) CHECK_OK(MPI_File_i##verb##_at_all(file, offset, data, count, type, &request)); \
        if (kind >= 6) CHECK_OK(MPI_Wait(&request, &status));                                          \
        MPI_Offset pointer;                                                                            \
        CHECK_OK(MPI_File_get_position(file, &pointer));                                               \
        CHECK_EQUAL(pointer, kind % 2 ? 0 : offset + count * get_type_size(type));                     \
        return get_count(&status, type);                                                               \
    }

DEFINE_TRANSFER(read)
DEFINE_TRANSFER(write)

static void sync_ranks(MPI_File file) {
    CHECK_OK(MPI_File_sync(file));
    MPI_Barrier(MPI_COMM_WORLD);
}

// The ranks interleave tiles of one filetype, and each transfer starts and ends inside a tile.
static void run_case(MPI_File file) {
    MPI_Datatype tile = draw_type(draw_integer(0, 3), true, draw_integer(0, 3) ? draw_integer(1, 3) : 1500);
    MPI_Aint tile_extent = get_true_end(tile) + draw_integer(0, 1);
    MPI_Datatype filetype = resize_type(tile, rank_count * tile_extent);
    MPI_Datatype memory_type = draw_type(draw_integer(0, 3), false, draw_integer(1, 3));
    MPI_Type_commit(&memory_type);
    int tile_bytes = get_type_size(filetype), element_bytes = get_type_size(memory_type);
    int displacement = draw_integer(0, 100), offset = draw_integer(0, 2 * tile_bytes);
    int count = draw_integer(1, TILE_COUNT * tile_bytes / element_bytes + 1);
    int tile_count = (offset + count * element_bytes) / tile_bytes + 1, packed_bytes = tile_count * tile_bytes;
    size_t memory_bytes = count * get_extent(memory_type),
           file_bytes = displacement + tile_count * get_extent(filetype);

    char *expected_file = calloc(file_bytes, 1), *actual_file = calloc(file_bytes, 1),
         *packed = calloc(packed_bytes, 1);
    char *expected_memory = calloc(memory_bytes, 1), *actual_memory = calloc(memory_bytes, 1);
    char *sources = draw_bytes(rank_count * memory_bytes);
    for (int writer = 0; writer < rank_count; writer++) {
        MPI_Pack(sources + writer * memory_bytes, count, memory_type, packed, packed_bytes, &(int){offset},
                 MPI_COMM_SELF);
        MPI_Unpack(packed, packed_bytes, &(int){0}, expected_file + displacement + writer * tile_extent, tile_count,
                   filetype, MPI_COMM_SELF);
        if (writer != rank) continue;
        MPI_Unpack(packed, packed_bytes, &(int){offset}, expected_memory, count, memory_type, MPI_COMM_SELF);
    }
    while (expected_file[file_bytes - 1] == 0) file_bytes--;
    // MPI leaves unwritten bytes undefined, so the bytes outside the views get a value that the writes must preserve.
    for (size_t index = 0; index < file_bytes; index++) {
        if (expected_file[index] == 0) expected_file[index] = BACKGROUND_BYTE;
    }
    memset(actual_file, BACKGROUND_BYTE, file_bytes);
    if (rank == 0) CHECK_OK(MPI_File_write(file, actual_file, file_bytes - 1, MPI_BYTE, MPI_STATUS_IGNORE));
    sync_ranks(file);

    CHECK_OK(MPI_File_set_view(file, displacement + rank * tile_extent, MPI_BYTE, filetype, "native", MPI_INFO_NULL));
    int write_kind = draw_integer(0, CALL_KIND_COUNT - 1), read_kind = draw_integer(0, CALL_KIND_COUNT - 1);
    CHECK_EQUAL(write_with_kind(write_kind, file, offset, sources + rank * memory_bytes, count, memory_type), count);
    sync_ranks(file);
    CHECK_EQUAL(read_with_kind(read_kind, file, offset, actual_memory, count, memory_type), count);
    CHECK_OK(memcmp(actual_memory, expected_memory, memory_bytes));
    CHECK_OK(MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL));
    CHECK_EQUAL(get_size(file), file_bytes);
    CHECK_OK(MPI_File_read_at(file, 0, actual_file, file_bytes, MPI_BYTE, MPI_STATUS_IGNORE));
    CHECK_OK(memcmp(actual_file, expected_file, file_bytes));

    char *buffers[] = {expected_file, actual_file, packed, expected_memory, actual_memory, sources};
    for (size_t index = 0; index < sizeof buffers / sizeof *buffers; index++) free(buffers[index]);
    MPI_Type_free(&filetype);
    MPI_Type_free(&memory_type);
}

int main(int argument_count, char **arguments) {
    initialize_mpi();
    CHECK_EQUAL(argument_count, 3);
    for (case_index = 0; case_index < atoi(arguments[2]); case_index++) {
        MPI_File file =
            open_file(MPI_COMM_WORLD, arguments[1], MPI_MODE_RDWR | MPI_MODE_CREATE | MPI_MODE_DELETE_ON_CLOSE);
        run_case(file);
        CHECK_OK(MPI_File_close(&file));
    }
    return MPI_Finalize();
}
