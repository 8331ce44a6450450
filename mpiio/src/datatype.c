#include "datatype.h"

#include <stdlib.h>
#include <sys/param.h>

#include "errors.h"

typedef struct {
    MPI_Count integer_count, address_count, large_count, type_count;
    int combiner;
} type_envelope;

// The indexes that an array type selects in one dimension: blocks of `block_length`, every `period`, from `start`.
typedef struct {
    int64_t size, start, block_length, period;
} dimension_selection;

static int get_envelope(MPI_Datatype type, type_envelope *envelope) {
#if MPI_VERSION >= 4
    return PMPI_Type_get_envelope_c(type, &envelope->integer_count, &envelope->address_count, &envelope->large_count,
                                    &envelope->type_count, &envelope->combiner);
#else
    int integer_count, address_count, type_count, combiner;
    RETURN_IF_ERROR(PMPI_Type_get_envelope(type, &integer_count, &address_count, &type_count, &combiner));
    *envelope = (type_envelope){integer_count, address_count, 0, type_count, combiner};
    return MPI_SUCCESS;
#endif
}

static bool is_predefined(MPI_Datatype type) {
    type_envelope envelope;
    if (get_envelope(type, &envelope) != MPI_SUCCESS) return false;
    return envelope.combiner == MPI_COMBINER_NAMED || envelope.combiner == MPI_COMBINER_F90_INTEGER ||
           envelope.combiner == MPI_COMBINER_F90_REAL || envelope.combiner == MPI_COMBINER_F90_COMPLEX;
}

int copy_datatype(MPI_Datatype type, MPI_Datatype *copy) {
    *copy = type;
    return is_predefined(type) ? MPI_SUCCESS : PMPI_Type_dup(type, copy);
}

void release_datatype(MPI_Datatype type) {
    if (!is_predefined(type)) PMPI_Type_free(&type);
}

// Stores the numeric arguments of the constructor of `type` in the order of its parameters, whatever their C types.
static int get_arguments(MPI_Datatype type, type_envelope envelope, int64_t *arguments, MPI_Datatype *types) {
    int *integers = resize_array(NULL, envelope.integer_count, sizeof *integers);
    MPI_Aint *addresses = resize_array(NULL, envelope.address_count, sizeof *addresses);
    MPI_Count *counts = resize_array(NULL, envelope.large_count, sizeof *counts);
#if MPI_VERSION >= 4
    int error = PMPI_Type_get_contents_c(type, envelope.integer_count, envelope.address_count, envelope.large_count,
                                         envelope.type_count, integers, addresses, counts, types);
#else
    int error = PMPI_Type_get_contents(type, envelope.integer_count, envelope.address_count, envelope.type_count,
                                       integers, addresses, types);
#endif
    if (!error) {
        int leading_count = envelope.combiner == MPI_COMBINER_DARRAY ? 3 : envelope.combiner == MPI_COMBINER_SUBARRAY;
        for (MPI_Count index = 0; index < leading_count; index++) *arguments++ = integers[index];
        for (MPI_Count index = 0; index < envelope.large_count; index++) *arguments++ = counts[index];
        for (MPI_Count index = leading_count; index < envelope.integer_count; index++) *arguments++ = integers[index];
        for (MPI_Count index = 0; index < envelope.address_count; index++) *arguments++ = addresses[index];
    }
    free(integers);
    free(addresses);
    free(counts);
    return error;
}

// Appends `count` blocks of `block_length` consecutive elements. `offset` and `stride` are in bytes.
static void append_blocks(byte_layout *layout, const byte_layout *element, int64_t block_length, int64_t offset,
                          int64_t stride, int64_t count) {
    if (count == 0) return;
    byte_layout block = {0};
    append_copies(&block, element, 0, element->extent, block_length);
    append_copies(layout, &block, offset, stride, count);
    free_layout(&block);
}

// `arguments` are ndims, sizes, subsizes, starts and order.
static dimension_selection select_subarray_dimension(const int64_t *arguments, int64_t dimension) {
    int64_t dimension_count = arguments[0];
    const int64_t *column = arguments + 1 + dimension;
    return (dimension_selection){column[0], column[2 * dimension_count], column[dimension_count], column[0]};
}

// `arguments` are size, rank, ndims, gsizes, distribs, dargs, psizes and order. The process grid is always row-major.
static dimension_selection select_darray_dimension(const int64_t *arguments, int64_t dimension) {
    int64_t coordinate = arguments[1], dimension_count = arguments[2];
    const int64_t *column = arguments + 3 + dimension, *grid = arguments + 3 + 3 * dimension_count;
    int64_t size = column[0], distribution = column[dimension_count], block_length = column[2 * dimension_count];
    for (int64_t faster = dimension + 1; faster < dimension_count; faster++) coordinate /= grid[faster];
    coordinate %= grid[dimension];
    if (distribution == MPI_DISTRIBUTE_NONE || block_length == MPI_DISTRIBUTE_DFLT_DARG) {
        block_length = distribution == MPI_DISTRIBUTE_CYCLIC ? 1 : howmany(size, grid[dimension]);
    }
    return (dimension_selection){size, coordinate * block_length, block_length, grid[dimension] * block_length};
}

// Replaces `element` with the selected part of an array of such elements.
static void add_dimension(byte_layout *element, dimension_selection selection) {
    int64_t extent = element->extent;
    byte_layout array = {.extent = selection.size * extent};
    if (selection.start < selection.size) {
        int64_t period_count = (selection.size - selection.start) / selection.period;
        int64_t tail_start = selection.start + period_count * selection.period;
        append_blocks(&array, element, selection.block_length, selection.start * extent, selection.period * extent,
                      period_count);
        append_copies(&array, element, tail_start * extent, extent,
                      MIN(selection.block_length, selection.size - tail_start));
    }
    free_layout(element);
    *element = array;
}

static void append_array(byte_layout *layout, byte_layout *element, bool is_darray, const int64_t *arguments) {
    int64_t dimension_count = arguments[is_darray ? 2 : 0];
    int64_t order = arguments[is_darray ? 3 + 4 * dimension_count : 1 + 3 * dimension_count];
    for (int64_t index = 0; index < dimension_count; index++) {
        int64_t dimension = order == MPI_ORDER_FORTRAN ? index : dimension_count - 1 - index;
        add_dimension(element, (is_darray ? select_darray_dimension : select_subarray_dimension)(arguments, dimension));
    }
    append_copies(layout, element, 0, 0, 1);
}

// Appends a type whose constructor takes one datatype.
static int append_derived(byte_layout *layout, int combiner, const int64_t *arguments, MPI_Datatype element_type) {
    byte_layout element;
    RETURN_IF_ERROR(flatten_datatype(element_type, &element));
    bool has_byte_offsets = combiner == MPI_COMBINER_HVECTOR || combiner == MPI_COMBINER_HINDEXED ||
                            combiner == MPI_COMBINER_HINDEXED_BLOCK;
    int64_t unit = has_byte_offsets ? 1 : element.extent;
    int error = MPI_SUCCESS;
    switch (combiner) {
        case MPI_COMBINER_DUP:
        case MPI_COMBINER_RESIZED:
            *layout = element;
            return MPI_SUCCESS;
        case MPI_COMBINER_CONTIGUOUS:
            append_copies(layout, &element, 0, element.extent, arguments[0]);
            break;
        case MPI_COMBINER_VECTOR:
        case MPI_COMBINER_HVECTOR:
            append_blocks(layout, &element, arguments[1], 0, arguments[2] * unit, arguments[0]);
            break;
        case MPI_COMBINER_INDEXED:
        case MPI_COMBINER_HINDEXED:
            for (int64_t index = 0, count = arguments[0]; index < count; index++) {
                append_copies(layout, &element, arguments[1 + count + index] * unit, element.extent,
                              arguments[1 + index]);
            }
            break;
        case MPI_COMBINER_INDEXED_BLOCK:
        case MPI_COMBINER_HINDEXED_BLOCK:
            for (int64_t index = 0; index < arguments[0]; index++) {
                append_copies(layout, &element, arguments[2 + index] * unit, element.extent, arguments[1]);
            }
            break;
        case MPI_COMBINER_SUBARRAY:
        case MPI_COMBINER_DARRAY:
            append_array(layout, &element, combiner == MPI_COMBINER_DARRAY, arguments);
            break;
        default:
            error = report_error(MPI_ERR_TYPE, "datatype combiner %d is not supported", combiner);
    }
    free_layout(&element);
    return error;
}

static int append_struct(byte_layout *layout, const int64_t *arguments, const MPI_Datatype *types) {
    for (int64_t index = 0, count = arguments[0]; index < count; index++) {
        byte_layout member;
        RETURN_IF_ERROR(flatten_datatype(types[index], &member));
        append_copies(layout, &member, arguments[1 + count + index], member.extent, arguments[1 + index]);
        free_layout(&member);
    }
    return MPI_SUCCESS;
}

static int flatten_derived(MPI_Datatype type, byte_layout *layout) {
    type_envelope envelope;
    RETURN_IF_ERROR(get_envelope(type, &envelope));
    size_t argument_count = envelope.integer_count + envelope.address_count + envelope.large_count;
    int64_t *arguments = resize_array(NULL, argument_count, sizeof *arguments);
    MPI_Datatype *types = resize_array(NULL, envelope.type_count, sizeof *types);
    int error = get_arguments(type, envelope, arguments, types);
    if (!error) {
        error = envelope.combiner == MPI_COMBINER_STRUCT
                    ? append_struct(layout, arguments, types)
                    : append_derived(layout, envelope.combiner, arguments, types[0]);
        for (MPI_Count index = 0; index < envelope.type_count; index++) release_datatype(types[index]);
    }
    free(arguments);
    free(types);
    return error;
}

int flatten_datatype(MPI_Datatype type, byte_layout *layout) {
    *layout = (byte_layout){0};
    if (type == MPI_DATATYPE_NULL) return report_error(MPI_ERR_TYPE, "the datatype is MPI_DATATYPE_NULL");
    MPI_Count size, lower_bound, extent;
    RETURN_IF_ERROR(PMPI_Type_size_x(type, &size));
    RETURN_IF_ERROR(PMPI_Type_get_extent_x(type, &lower_bound, &extent));
    int error = MPI_SUCCESS;
    if (type == MPI_SHORT_INT) {
        // This is the only predefined type with padding between its members.
        append_span(layout, (byte_span){0, sizeof(short), 0, 1});
        append_span(layout, (byte_span){extent - sizeof(int), sizeof(int), 0, 1});
    } else if (size == 0 || is_predefined(type)) {
        append_span(layout, (byte_span){0, size, 0, 1});
    } else {
        error = flatten_derived(type, layout);
    }
    layout->extent = extent;
    if (!error && layout->size != size) {
        error = report_error(MPI_ERR_TYPE, "a datatype of %lld bytes decodes to %lld bytes", (long long)size,
                             (long long)layout->size);
    }
    if (error) free_layout(layout);
    return error;
}
