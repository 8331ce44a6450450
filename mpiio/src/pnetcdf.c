// Makes PnetCDF use MPI-IO for the pool's files. From 1.15 on, its default driver calls open() instead. Every version
// also passes names to open(), access() and unlink(), which would miss a prefixed file and could find a local one.

#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "errors.h"
#include "interpose.h"
#include "location.h"
#include "pnetcdf_creation.h"

// From pnetcdf.h, which need not be installed.
enum { NC_NOERR = 0, NC_EEXIST = -35, NC_ENOTNC = -51, NC_EFILE = -204, NC_ENOENT = -220 };
enum { NC_NOCLOBBER = 4, NC_FORMAT_NETCDF4 = 3 };

enum { SIGNATURE_BYTES = 4 };

// The old file is deleted only once PnetCDF calls MPI_File_open, so a creation that fails earlier leaves it.
static _Thread_local const char *clobbered_name;

static int convert_to_status(int error) {
    if (error == MPI_ERR_NO_SUCH_FILE) return NC_ENOENT;
    if (error == MPI_ERR_FILE_EXISTS) return NC_EEXIST;
    return error ? NC_EFILE : NC_NOERR;
}

static int read_signature(const char *name, char signature[SIGNATURE_BYTES]) {
    ENTER_CALL();
    file_location location;
    epochstore_handle file_system, file;
    RETURN_IF_ERROR(resolve_location(name, &location));
    RETURN_IF_ERROR(connect_to_current_tree(&location, 0, &file_system));
    RETURN_IF_ERROR(convert_error(epochstore_open_file(file_system, location.path, 0, 0, &file)));
    epochstore_file_span span = {.length = SIGNATURE_BYTES, .count = 1};
    int error = convert_error(epochstore_read_file(file, &span, 1, signature, NULL));
    epochstore_close(file);
    return error;
}

EXPORTED int ncmpi_inq_file_format(const char *name, int *format) {
    if (!has_pool_prefix(name)) return FIND_NEXT(ncmpi_inq_file_format)(name, format);
    char signature[SIGNATURE_BYTES];
    int error = read_signature(name, signature);
    if (error) return convert_to_status(error);
    int version = signature[3];
    if (memcmp(signature, "CDF", 3) == 0 && (version == 1 || version == 2 || version == 5)) {
        *format = version;
    } else if (memcmp(signature, "\211HDF", 4) == 0) {
        *format = NC_FORMAT_NETCDF4;
    } else {
        return NC_ENOTNC;
    }
    return NC_NOERR;
}

EXPORTED int ncmpi_delete(const char *name, MPI_Info info) {
    if (!has_pool_prefix(name)) return FIND_NEXT(ncmpi_delete)(name, info);
    return convert_to_status(delete_file(name));
}

EXPORTED int ncmpi_inq_path(int id, int *length, char *name) {
    int stored_length;
    RETURN_IF_ERROR(FIND_NEXT(ncmpi_inq_path)(id, &stored_length, NULL));
    char stored_name[stored_length + 1];
    RETURN_IF_ERROR(FIND_NEXT(ncmpi_inq_path)(id, NULL, stored_name));
    stored_name[get_original_length(stored_name)] = '\0';
    if (length) *length = strlen(stored_name);
    if (name) strcpy(name, stored_name);
    return NC_NOERR;
}

// Returns whether PNETCDF_HINTS, which overrides the hints of a call, selects another driver than MPI-IO.
static bool is_driver_overridden(void) {
    char driver[16] = "mpiio";
    for (const char *hint = getenv("PNETCDF_HINTS"); hint && *hint; hint += strcspn(hint, ";")) {
        hint += strspn(hint, ";");
        sscanf(hint, " nc_driver = %15[^; \t]", driver);
    }
    return strcasecmp(driver, "mpiio") != 0;
}

static int check_prefixed_name(const char *name, bool must_be_new) {
    if (is_driver_overridden()) {
        return report_error(MPI_ERR_ARG, "\"%s\" needs nc_driver=mpiio, but PNETCDF_HINTS has another driver", name);
    }
    if (!must_be_new) return MPI_SUCCESS;
    int error = read_signature(name, (char[SIGNATURE_BYTES]){0});
    return error == MPI_ERR_NO_SUCH_FILE ? MPI_SUCCESS : error ? error : MPI_ERR_FILE_EXISTS;
}

typedef int open_function(MPI_Comm communicator, const char *name, int mode, MPI_Info info, int *id);

// Collective. Calls `function`, with a hint that selects the MPI-IO driver if rank 0 finds `name` in the pool.
static int open_dataset(open_function *function, bool must_be_new, MPI_Comm communicator, const char *name, int mode,
                        MPI_Info info, int *id) {
    int rank;
    if (PMPI_Comm_rank(communicator, &rank)) return NC_EFILE;
    file_location location = {.kind = LOCATION_NATIVE};
    int error = rank == 0 ? resolve_location(name, &location) : MPI_SUCCESS;
    if (!error && location.kind == LOCATION_PREFIXED) error = check_prefixed_name(name, must_be_new);
    int result[] = {error, location.kind};
    if (PMPI_Bcast(result, 2, MPI_INT, 0, communicator)) return NC_EFILE;
    if (result[0]) return convert_to_status(result[0]);
    if (result[1] == LOCATION_NATIVE) return function(communicator, name, mode, info, id);

    MPI_Info hints;
    if (info == MPI_INFO_NULL ? PMPI_Info_create(&hints) : PMPI_Info_dup(info, &hints)) return NC_EFILE;
    char *path = strcpy(resize_array(NULL, strlen(name) + sizeof NAME_SUFFIX, 1), name);
    if (has_pool_prefix(name)) strcat(path, NAME_SUFFIX);
    int status = PMPI_Info_set(hints, "nc_driver", "mpiio") ? NC_EFILE : function(communicator, path, mode, hints, id);
    free(path);
    PMPI_Info_free(&hints);
    return status;
}

EXPORTED int ncmpi_open(MPI_Comm communicator, const char *name, int mode, MPI_Info info, int *id) {
    return open_dataset(FIND_NEXT(ncmpi_open), false, communicator, name, mode, info, id);
}

EXPORTED int ncmpi_create(MPI_Comm communicator, const char *name, int mode, MPI_Info info, int *id) {
    bool must_be_new = mode & NC_NOCLOBBER;
    if (has_pool_prefix(name)) {
        int rank;
        if (PMPI_Comm_rank(communicator, &rank)) return NC_EFILE;
        if (rank == 0 && !must_be_new) clobbered_name = name;
        // PnetCDF would try to delete the old file with unlink().
        mode |= NC_NOCLOBBER;
    }
    int status = open_dataset(FIND_NEXT(ncmpi_create), must_be_new, communicator, name, mode, info, id);
    clobbered_name = NULL;
    return status;
}

int delete_clobbered_file(const char *name) {
    if (!clobbered_name || !name) return MPI_SUCCESS;
    size_t length = get_original_length(name);
    if (length != strlen(clobbered_name) || memcmp(name, clobbered_name, length) != 0) return MPI_SUCCESS;
    clobbered_name = NULL;
    int error = delete_file(name);
    return error == MPI_ERR_NO_SUCH_FILE ? MPI_SUCCESS : error;
}

int check_pnetcdf_caller(const char *name, const void *caller) {
    Dl_info module;
    if (!has_pool_prefix(name) || name[get_original_length(name)] || !dladdr(caller, &module) ||
        !strstr(module.dli_fname, "libpnetcdf.so")) {
        return MPI_SUCCESS;
    }
    return report_error(MPI_ERR_BAD_FILE, "a call of %s on \"%s\" was not redirected; use a path under a mount",
                        module.dli_fname, name);
}
