// Makes prefixed names work in PnetCDF. Two of its functions strip the prefix and pass the rest to open(), access() and
// unlink(), which would miss the pool's file and could find a local one.

#include <string.h>

#include "errors.h"
#include "interpose.h"
#include "location.h"

// From pnetcdf.h, which need not be installed.
enum { NC_NOERR = 0, NC_EEXIST = -35, NC_ENOTNC = -51, NC_EFILE = -204, NC_ENOENT = -220 };
enum { NC_NOCLOBBER = 4, NC_FORMAT_NETCDF4 = 3 };

enum { SIGNATURE_BYTES = 4 };

static int read_signature(const char *name, char signature[SIGNATURE_BYTES]) {
    file_location location;
    epochstore_handle file_system, file;
    RETURN_IF_ERROR(resolve_location(name, &location));
    RETURN_IF_ERROR(connect_to_tree(&location, 0, &file_system));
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
    if (error) return error == MPI_ERR_NO_SUCH_FILE ? NC_ENOENT : NC_EFILE;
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

// Returns a PnetCDF status, which is NC_NOERR if `name` does not exist afterwards.
static int prepare_creation(const char *name, int mode) {
    char signature[SIGNATURE_BYTES];
    int error = mode & NC_NOCLOBBER ? read_signature(name, signature) : delete_file(name);
    if (error) return error == MPI_ERR_NO_SUCH_FILE ? NC_NOERR : NC_EFILE;
    return mode & NC_NOCLOBBER ? NC_EEXIST : NC_NOERR;
}

EXPORTED int ncmpi_create(MPI_Comm communicator, const char *name, int mode, MPI_Info info, int *id) {
    if (has_pool_prefix(name)) {
        int rank;
        if (PMPI_Comm_rank(communicator, &rank) != MPI_SUCCESS) return NC_EFILE;
        int status = rank == 0 ? prepare_creation(name, mode) : NC_NOERR;
        if (PMPI_Bcast(&status, 1, MPI_INT, 0, communicator) != MPI_SUCCESS) return NC_EFILE;
        if (status != NC_NOERR) return status;
        // PnetCDF must not delete a local file whose relative path is CONTAINER/PATH.
        mode |= NC_NOCLOBBER;
    }
    return FIND_NEXT(ncmpi_create)(communicator, name, mode, info, id);
}
