#include "view.h"

#include <string.h>
#include <sys/param.h>

#include "datatype.h"
#include "interpose.h"
#include "write_order.h"

// Below this mean length of a run, the copies of its index extent exceed about 1% of its data.
enum { SHORT_RUN_BYTES = 32 << 10 };

int create_view(MPI_Offset displacement, MPI_Datatype etype, MPI_Datatype filetype, const char *representation,
                file_view *view) {
    *view = (file_view){.displacement = displacement, .etype = MPI_BYTE, .filetype = MPI_BYTE};
    if (!representation) return report_error(MPI_ERR_ARG, "datarep is NULL");
    view->representation = strcasecmp(representation, "internal") == 0 ? "internal" : "native";
    if (strcasecmp(representation, view->representation) != 0) {
        return report_error(MPI_ERR_UNSUPPORTED_DATAREP, "datarep \"%s\" is not supported", representation);
    }
    if (displacement < 0) return report_error(MPI_ERR_ARG, "displacement %lld is negative", (long long)displacement);
    if (etype == MPI_DATATYPE_NULL) return report_error(MPI_ERR_TYPE, "the etype is MPI_DATATYPE_NULL");
    RETURN_IF_ERROR(PMPI_Type_size_x(etype, &view->etype_bytes));
    RETURN_IF_ERROR(flatten_datatype(filetype, &view->layout));
    if (view->etype_bytes <= 0 || view->layout.size % view->etype_bytes != 0) {
        return report_error(MPI_ERR_TYPE, "a filetype of %lld bytes does not consist of etypes of %lld bytes",
                            (long long)view->layout.size, (long long)view->etype_bytes);
    }
    if (view->layout.size > 0) {
        MPI_Count start, length;
        RETURN_IF_ERROR(PMPI_Type_get_true_extent_x(filetype, &start, &length));
        if (start < -displacement || view->layout.extent < 0) {
            return report_error(MPI_ERR_TYPE, "the filetype has a negative extent or selects negative file offsets");
        }
        view->filetype_end = start + length;
        view->ascending_bytes = count_ascending_bytes(&view->layout);
    }
    RETURN_IF_ERROR(copy_datatype(etype, &view->etype));
    return copy_datatype(filetype, &view->filetype);
}

void free_view(file_view *view) {
    release_datatype(view->etype);
    release_datatype(view->filetype);
    free_layout(&view->layout);
}

// Returns whether all positions below `end` have file offsets that fit in 63 bits.
static bool is_addressable(const file_view *view, __int128 end) {
    if (view->layout.size == 0 || end > INT64_MAX) return false;
    return (end - 1) / view->layout.size * view->layout.extent + view->filetype_end + view->displacement <= INT64_MAX;
}

int find_position(const file_view *view, MPI_Offset offset, int64_t byte_count, int64_t *position) {
    if (offset < 0 || __builtin_mul_overflow(offset, view->etype_bytes, position) ||
        (byte_count > 0 && !is_addressable(view, (__int128)*position + byte_count))) {
        return report_error(MPI_ERR_ARG, "%lld bytes at offset %lld are outside the view", (long long)byte_count,
                            (long long)offset);
    }
    return MPI_SUCCESS;
}

byte_span find_file_span(const file_view *view, int64_t position, int64_t bytes_max) {
    byte_span span = find_span(&view->layout, position, bytes_max);
    span.offset += view->displacement;
    return span.stride < 0 ? (byte_span){span.offset, span.length, 0, 1} : span;
}

byte_layout select_prefix(const file_view *view, int64_t position, int64_t bytes_max, int64_t end_offset) {
    byte_layout prefix = {0};
    while (prefix.size < bytes_max) {
        byte_span span = find_file_span(view, position + prefix.size, bytes_max - prefix.size);
        int64_t available_bytes = end_offset - span.offset;
        if (available_bytes <= 0) break;
        if (span.length > available_bytes) span = (byte_span){span.offset, available_bytes, 0, 1};
        if (span.stride > 0) span.count = MIN(span.count, (available_bytes - span.length) / span.stride + 1);
        append_span(&prefix, span);
    }
    return prefix;
}

byte_range find_file_range(const file_view *view, int64_t position, int64_t byte_count) {
    int64_t end = position + byte_count;
    if (byte_count > 0 && end <= view->ascending_bytes) {
        return (byte_range){find_file_span(view, position, 1).offset, find_file_span(view, end - 1, 1).offset + 1};
    }
    byte_range range = EMPTY_RANGE;
    while (position < end) {
        byte_span span = find_file_span(view, position, end - position);
        range.start = MIN(range.start, span.offset);
        range.end = MAX(range.end, span.offset + (span.count - 1) * span.stride + span.length);
        position += span.length * span.count;
    }
    return range;
}

static int set_view(pool_file *file, MPI_Offset displacement, MPI_Datatype etype, MPI_Datatype filetype,
                    const char *representation) {
    file_view view;
    int error = create_view(displacement, etype, filetype, representation, &view);
    int maxima[] = {error, compute_mean_run_length(&view.layout) < SHORT_RUN_BYTES};
    // This also commits queued writes. HDF5 resets the view after a collective write, which orders the ranks in ROMIO.
    PMPI_Allreduce(MPI_IN_PLACE, maxima, 2, MPI_INT, MPI_MAX, file->communicator);
    file->collective_range = file->rank_range = EMPTY_RANGE;
    error = maxima[0];
    free_view(error ? &view : &file->view);
    if (error) return error;
    file->view = view;
    file->has_short_runs = maxima[1];
    file->individual_pointer = file->shared_pointer = 0;
    return MPI_SUCCESS;
}

static int get_view(const file_view *view, MPI_Offset *displacement, MPI_Datatype *etype, MPI_Datatype *filetype,
                    char *representation) {
    *displacement = view->displacement;
    strcpy(representation, view->representation);
    RETURN_IF_ERROR(copy_datatype(view->etype, etype));
    return copy_datatype(view->filetype, filetype);
}

static int get_byte_offset(const file_view *view, MPI_Offset offset, MPI_Offset *byte_offset) {
    int64_t position = 0;
    bool is_empty = view->layout.size == 0;
    RETURN_IF_ERROR(find_position(view, offset, is_empty ? 0 : 1, &position));
    *byte_offset = is_empty ? view->displacement : find_file_span(view, position, 1).offset;
    return MPI_SUCCESS;
}

// Finds the first etype of the view that starts at or after the end of the file.
static int find_end_offset(pool_file *file, MPI_Offset *offset) {
    const file_view *view = &file->view;
    MPI_Offset size;
    RETURN_IF_ERROR(get_size(file, &size));
    int64_t low = 0, high = INT64_MAX / view->etype_bytes;
    while (low < high) {
        int64_t middle = low + (high - low) / 2, position = middle * view->etype_bytes;
        if (is_addressable(view, position + 1) && find_file_span(view, position, 1).offset < size) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    *offset = low;
    return MPI_SUCCESS;
}

static int move_pointer(pool_file *file, _Atomic MPI_Offset *pointer, MPI_Offset offset, int whence) {
    MPI_Offset target = 0;
    if (whence == MPI_SEEK_CUR) {
        target = *pointer;
    } else if (whence == MPI_SEEK_END) {
        RETURN_IF_ERROR(find_end_offset(file, &target));
    } else if (whence != MPI_SEEK_SET) {
        return report_error(MPI_ERR_ARG, "whence %d is not valid", whence);
    }
    if (__builtin_add_overflow(target, offset, &target) || target < 0) {
        return report_error(MPI_ERR_ARG, "offset %lld moves the file pointer outside the view", (long long)offset);
    }
    *pointer = target;
    return MPI_SUCCESS;
}

static int move_shared_pointer(pool_file *file, MPI_Offset offset, int whence) {
    RETURN_IF_ERROR(sync_all_ranks(file));
    int error = file->rank == 0 ? move_pointer(file, &file->shared_pointer, offset, whence) : MPI_SUCCESS;
    int64_t result[] = {error, file->shared_pointer};
    PMPI_Bcast(result, 2, MPI_INT64_T, 0, file->communicator);
    file->shared_pointer = result[1];
    return result[0];
}

INTERPOSE_FILE(set_view,
               (MPI_File handle, MPI_Offset displacement, MPI_Datatype etype, MPI_Datatype filetype,
                const char *representation, MPI_Info info),
               (handle, displacement, etype, filetype, representation, info),
               set_view(file, displacement, etype, filetype, representation))
INTERPOSE_FILE(get_view,
               (MPI_File handle, MPI_Offset *displacement, MPI_Datatype *etype, MPI_Datatype *filetype,
                char *representation),
               (handle, displacement, etype, filetype, representation),
               get_view(&file->view, displacement, etype, filetype, representation))
INTERPOSE_FILE(get_byte_offset, (MPI_File handle, MPI_Offset offset, MPI_Offset *byte_offset),
               (handle, offset, byte_offset), get_byte_offset(&file->view, offset, byte_offset))
INTERPOSE_FILE(seek, (MPI_File handle, MPI_Offset offset, int whence), (handle, offset, whence),
               move_pointer(file, &file->individual_pointer, offset, whence))
INTERPOSE_FILE(seek_shared, (MPI_File handle, MPI_Offset offset, int whence), (handle, offset, whence),
               move_shared_pointer(file, offset, whence))
INTERPOSE_FILE(get_position, (MPI_File handle, MPI_Offset *offset), (handle, offset),
               (*offset = file->individual_pointer, MPI_SUCCESS))
INTERPOSE_FILE(get_position_shared, (MPI_File handle, MPI_Offset *offset), (handle, offset),
               (*offset = file->shared_pointer, MPI_SUCCESS))
