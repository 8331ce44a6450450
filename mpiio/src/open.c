// Opens, syncs, closes and deletes files.

#include <stddef.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "interpose.h"
#include "location.h"
#include "pnetcdf_creation.h"
#include "requests.h"
#include "view.h"
#include "write_order.h"

// What rank 0 broadcasts after it has opened a pool file.
typedef struct {
    int error, access_mode;
    file_location location;
    // 0 unless the access mode appends.
    uint64_t size;
    uint64_t inode_number;
    size_t export_length;
    char export[4096];
} open_result;

static int check_access_mode(int mode) {
    int access = mode & (MPI_MODE_RDONLY | MPI_MODE_WRONLY | MPI_MODE_RDWR);
    bool is_valid = access == MPI_MODE_WRONLY || (access == MPI_MODE_RDWR && !(mode & MPI_MODE_SEQUENTIAL)) ||
                    (access == MPI_MODE_RDONLY && !(mode & (MPI_MODE_CREATE | MPI_MODE_EXCL)));
    if (!is_valid) return report_error(MPI_ERR_AMODE, "amode %#x is not a valid combination", mode);
    if (!(mode & MPI_MODE_SEQUENTIAL)) return MPI_SUCCESS;
    return report_error(MPI_ERR_UNSUPPORTED_OPERATION, "MPI_MODE_SEQUENTIAL is not supported");
}

// A program cannot call mkdir() on a prefixed name.
static int create_parent_directories(epochstore_handle file_system, file_location location) {
    *strrchr(location.path, '/') = '\0';
    return location.path[0] ? convert_error(epochstore_create_directories(file_system, location.path)) : MPI_SUCCESS;
}

static int open_and_export(pool_file *file, const char *name, open_result *result) {
    int mode = file->access_mode, flags = mode & MPI_MODE_RDONLY ? 0 : EPOCHSTORE_FILE_WRITE;
    RETURN_IF_ERROR(check_access_mode(mode));
    if (result->location.is_read_only && (is_writable(file) || mode & MPI_MODE_DELETE_ON_CLOSE)) {
        return report_error(MPI_ERR_ACCESS, "\"%s\" is on a read-only mount", name);
    }
    RETURN_IF_ERROR(
        connect_to_current_tree(&result->location, mode & MPI_MODE_CREATE ? EPOCHSTORE_CREATE : 0, &file->file_system));
    if (result->location.kind == LOCATION_MOUNTED) file->link_path = find_link_path(name);
    if (file->link_path && mode & MPI_MODE_CREATE && mode & MPI_MODE_EXCL) return MPI_ERR_FILE_EXISTS;
    if (mode & MPI_MODE_CREATE) {
        flags |= mode & MPI_MODE_EXCL ? EPOCHSTORE_FILE_EXCLUSIVE : EPOCHSTORE_FILE_CREATE;
        if (result->location.kind == LOCATION_PREFIXED) {
            RETURN_IF_ERROR(create_parent_directories(file->file_system, result->location));
        }
    }
    const char *path = result->location.path;
    RETURN_IF_ERROR(convert_error(epochstore_open_file(file->file_system, path, flags, 0, &file->exporter)));
    // A failure leaves the number 0.
    if (is_writable(file)) epochstore_get_inode_number(file->file_system, path, &result->inode_number);
    if (mode & MPI_MODE_APPEND) {
        RETURN_IF_ERROR(convert_error(epochstore_get_file_size(file->exporter, &result->size)));
    }
    return convert_error(
        epochstore_export_file(file->exporter, result->export, sizeof result->export, &result->export_length));
}

static int attach_file(pool_file *file, const open_result *result) {
    if (file->access_mode != result->access_mode) {
        return report_error(MPI_ERR_NOT_SAME, "amode is %#x on rank %d but %#x on rank 0", file->access_mode,
                            file->rank, result->access_mode);
    }
    RETURN_IF_ERROR(convert_error(connect_to_tree(&result->location, 0, &file->file_system)));
    file->path = strcpy(resize_array(NULL, strlen(result->location.path) + 1, 1), result->location.path);
    file->inode_number = result->inode_number;
    if (file->access_mode & MPI_MODE_APPEND) file->individual_pointer = file->shared_pointer = result->size;
    return convert_error(epochstore_attach_file(file->file_system, result->export, result->export_length, &file->data));
}

static void release_resources(pool_file *file) {
    if (file->data) epochstore_close(file->data);
    if (file->exporter) epochstore_close(file->exporter);
    free(file->path);
    free(file->link_path);
    free_view(&file->view);
    PMPI_Errhandler_free(&file->error_handler);
    finish_requests(file->communicator);
    // The close has returned the failures of other files, for which this library's own function would abort the job.
    FIND_NEXT(PMPI_Comm_free)(&file->communicator);
}

static int open_pool_file(MPI_Comm communicator, const char *name, open_result *result, MPI_File *handle) {
    pool_file file = {.access_mode = result->access_mode}, *entry = NULL;
    file.collective_range = file.rank_range = EMPTY_RANGE;
    *handle = MPI_FILE_NULL;
    RETURN_IF_ERROR(PMPI_Comm_rank(communicator, &file.rank));
    RETURN_IF_ERROR(PMPI_Comm_size(communicator, &file.rank_count));
    RETURN_IF_ERROR(PMPI_Comm_dup(communicator, &file.communicator));
    // The ranks cannot agree on a result once their communication fails.
    PMPI_Comm_set_errhandler(file.communicator, MPI_ERRORS_ARE_FATAL);
    PMPI_File_get_errhandler(MPI_FILE_NULL, &file.error_handler);
    create_view(0, MPI_BYTE, MPI_BYTE, "native", &file.view);

    if (file.rank == 0 && !result->error) result->error = open_and_export(&file, name, result);
    // This overlaps with rank 0's requests. attach_file() repeats it after a failure, such as for a new container.
    if (file.rank != 0 && !result->error) connect_to_tree(&result->location, 0, &file.file_system);
    PMPI_Bcast(result, sizeof *result, MPI_BYTE, 0, file.communicator);
    int error = result->error ? result->error : attach_file(&file, result);
    error = reduce_error(file.communicator, error ? error : register_file(&file, &entry));
    if (error) {
        if (entry) unregister_file(entry);
        release_resources(&file);
    } else {
        *handle = (MPI_File)entry;
    }
    return error;
}

// Returns false if the MPI library is to open the file. Rank 0 decides, so the other hosts need no mount.
static bool try_open(MPI_Comm communicator, const char *name, int access_mode, MPI_File *handle, const void *caller,
                     int *error) {
    int rank, is_intercommunicator;
    if (communicator == MPI_COMM_NULL || PMPI_Comm_test_inter(communicator, &is_intercommunicator) ||
        is_intercommunicator || PMPI_Comm_rank(communicator, &rank)) {
        return false;
    }
    ENTER_CALL();
    open_result result = {0};
    if (rank == 0) result.error = resolve_location(name, &result.location);
    if (!result.error && rank == 0) result.error = check_pnetcdf_caller(name, caller);
    if (!result.error) result.error = delete_clobbered_file(name);
    *error = PMPI_Bcast(&result, offsetof(open_result, location.path), MPI_BYTE, 0, communicator);
    if (!*error && result.location.kind == LOCATION_NATIVE) return false;
    result.access_mode = access_mode;
    if (!*error) *error = open_pool_file(communicator, name, &result, handle);
    return true;
}

static int sync_file(pool_file *file) {
    int error = sync_all_ranks(file);
    if (error) mark_failure_reported(file);
    RETURN_IF_ERROR(error);
    return reduce_error(file->communicator,
                        file->exporter ? convert_error(epochstore_sync_file(file->exporter)) : MPI_SUCCESS);
}

static int close_exporter(pool_file *file) {
    int error = convert_error(epochstore_close(file->exporter));
    file->exporter = 0;
    if (!(file->access_mode & MPI_MODE_DELETE_ON_CLOSE)) return error;
    if (!file->link_path) {
        RETURN_IF_ERROR(convert_error(epochstore_remove_file(file->file_system, file->path)));
    } else if (unlink(file->link_path) != 0) {
        return report_error(MPI_ERR_IO, "cannot remove the symbolic link \"%s\": %m", file->link_path);
    }
    return error;
}

static int close_file(MPI_File *handle) {
    pool_file *file = find_pool_file(*handle);
    if (!file->is_open) return reject_closed_file();
    ENTER_CALL();
    int error = sync_all_ranks(file);
    if (error) mark_failure_reported(file);
    int exporter_error = file->exporter ? close_exporter(file) : MPI_SUCCESS;
    error = handle_error(file, reduce_error(file->communicator, error ? error : exporter_error));
    pool_file contents = *file;
    unregister_file(file);
    release_resources(&contents);
    *handle = MPI_FILE_NULL;
    return error;
}

INTERPOSE(int, File_open, (MPI_Comm communicator, const char *name, int access_mode, MPI_Info info, MPI_File *handle),
          (communicator, name, access_mode, info, handle), EXPIRE_CACHES_ON_RETURN(); int error;
          if (try_open(communicator, name, access_mode, handle, __builtin_return_address(0), &error))
              return handle_error(NULL, error))
INTERPOSE_FILE(sync, (MPI_File handle), (handle), sync_file(file))
INTERPOSE(int, File_close, (MPI_File * handle), (handle), EXPIRE_CACHES_ON_RETURN();
          if (handle && find_pool_file(*handle)) return close_file(handle); commit_queued_writes())
// A path under a mount is deleted through the kernel, which keeps the kernel's cache of names correct.
INTERPOSE(int, File_delete, (const char *name, MPI_Info info), (name, info), commit_queued_writes();
          if (has_pool_prefix(name)) return handle_error(NULL, delete_file(name)))
