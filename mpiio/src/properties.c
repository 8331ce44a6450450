// The size, access mode, group, hints and atomicity of a file.

#include "file.h"
#include "interpose.h"
#include "write_order.h"

int get_size(pool_file *file, MPI_Offset *size) {
    uint64_t byte_count;
    if (has_writable_handle(file)) RETURN_IF_ERROR(sync_rank(file));
    RETURN_IF_ERROR(convert_error(epochstore_get_file_size(file->data, &byte_count)));
    *size = byte_count;
    return MPI_SUCCESS;
}

static int apply_size(pool_file *file, MPI_Offset size, bool may_shrink) {
    return convert_error((may_shrink ? epochstore_set_file_size : epochstore_extend_file)(file->exporter, size));
}

static int resize_file(pool_file *file, MPI_Offset size, bool may_shrink) {
    RETURN_IF_ERROR(check_access(file, true));
    RETURN_IF_ERROR(sync_all_ranks(file));
    // The complement reverses the order, so one reduction yields the maximum and the minimum.
    int64_t bounds[] = {size, ~size};
    PMPI_Allreduce(MPI_IN_PLACE, bounds, 2, MPI_INT64_T, MPI_MAX, file->communicator);
    if (size < 0 || bounds[0] != ~bounds[1]) {
        return report_error(MPI_ERR_ARG, "size %lld is negative or differs between ranks", (long long)size);
    }
    return reduce_error(file->communicator, file->rank == 0 ? apply_size(file, size, may_shrink) : MPI_SUCCESS);
}

static int get_type_extent(MPI_Datatype type, MPI_Aint *extent) {
    MPI_Aint lower_bound;
    return PMPI_Type_get_extent(type, &lower_bound, extent);
}

INTERPOSE_FILE(get_size, (MPI_File handle, MPI_Offset *size), (handle, size), get_size(file, size))
INTERPOSE_FILE(set_size, (MPI_File handle, MPI_Offset size), (handle, size), resize_file(file, size, true))
INTERPOSE_FILE(preallocate, (MPI_File handle, MPI_Offset size), (handle, size), resize_file(file, size, false))
INTERPOSE_FILE(get_amode, (MPI_File handle, int *mode), (handle, mode), (*mode = file->access_mode, MPI_SUCCESS))
INTERPOSE_FILE(get_group, (MPI_File handle, MPI_Group *group), (handle, group),
               PMPI_Comm_group(file->communicator, group))
// No hint affects an open file.
INTERPOSE_FILE(set_info, (MPI_File handle, MPI_Info info), (handle, info), MPI_SUCCESS)
INTERPOSE_FILE(get_info, (MPI_File handle, MPI_Info *info), (handle, info), PMPI_Info_create(info))
INTERPOSE_FILE(get_atomicity, (MPI_File handle, int *is_atomic), (handle, is_atomic), (*is_atomic = false, MPI_SUCCESS))
INTERPOSE_FILE(set_atomicity, (MPI_File handle, int is_atomic), (handle, is_atomic),
               is_atomic ? report_error(MPI_ERR_UNSUPPORTED_OPERATION, "atomic mode is not supported") : MPI_SUCCESS)
INTERPOSE_FILE(get_type_extent, (MPI_File handle, MPI_Datatype type, MPI_Aint *extent), (handle, type, extent),
               get_type_extent(type, extent))
#if MPI_VERSION >= 4
INTERPOSE_FILE(get_type_extent_c, (MPI_File handle, MPI_Datatype type, MPI_Count *extent), (handle, type, extent),
               PMPI_Type_get_extent_x(type, &(MPI_Count){0}, extent))
#endif
