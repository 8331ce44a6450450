// Redirects PnetCDF's Fortran functions to those of pnetcdf.c. A PnetCDF that is linked with -Bsymbolic-functions, as
// on Ubuntu, would call its own C functions instead.

#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

#include "errors.h"
#include "interpose.h"

// From pnetcdf.h, which need not be installed.
int ncmpi_create(MPI_Comm communicator, const char *name, int mode, MPI_Info info, int *id);
int ncmpi_open(MPI_Comm communicator, const char *name, int mode, MPI_Info info, int *id);
int ncmpi_delete(const char *name, MPI_Info info);
int ncmpi_inq_file_format(const char *name, int *format);
int ncmpi_inq_path(int id, int *length, char *name);

// Returns a copy of `text` without its trailing blanks. The caller frees it.
static char *convert_name(const char *text, int length) {
    while (length > 0 && text[length - 1] == ' ') length--;
    char *name = memcpy(resize_array(NULL, length + 1, 1), text, length);
    name[length] = '\0';
    return name;
}

#define CALL_WITH_NAME(call)                     \
    ({                                           \
        char *name = convert_name(text, length); \
        int status = call;                       \
        free(name);                              \
        status;                                  \
    })

EXPORTED int nfmpi_create_(MPI_Fint *communicator, const char *text, int *mode, MPI_Fint *info, int *id, int length) {
    return CALL_WITH_NAME(ncmpi_create(PMPI_Comm_f2c(*communicator), name, *mode, PMPI_Info_f2c(*info), id));
}

EXPORTED int nfmpi_open_(MPI_Fint *communicator, const char *text, int *mode, MPI_Fint *info, int *id, int length) {
    return CALL_WITH_NAME(ncmpi_open(PMPI_Comm_f2c(*communicator), name, *mode, PMPI_Info_f2c(*info), id));
}

EXPORTED int nfmpi_delete_(const char *text, MPI_Fint *info, int length) {
    return CALL_WITH_NAME(ncmpi_delete(name, PMPI_Info_f2c(*info)));
}

EXPORTED int nfmpi_inq_file_format_(const char *text, int *format, int length) {
    return CALL_WITH_NAME(ncmpi_inq_file_format(name, format));
}

EXPORTED int nfmpi_inq_path_(int *id, int *name_length, char *text, int length) {
    RETURN_IF_ERROR(ncmpi_inq_path(*id, name_length, NULL));
    char name[*name_length + 1];
    RETURN_IF_ERROR(ncmpi_inq_path(*id, NULL, name));
    memcpy(memset(text, ' ', length), name, MIN(*name_length, length));
    return 0;
}

// The functions of the module `pnetcdf` have the same arguments. These are their names with gfortran and with Intel's
// compilers.
#define DEFINE_MODULE_FUNCTION(name)                                                                                 \
    EXPORTED __typeof__(nfmpi_##name##_) __pnetcdf_MOD_nf90mpi_##name __attribute__((alias("nfmpi_" #name "_"))); \
    EXPORTED __typeof__(nfmpi_##name##_) pnetcdf_mp_nf90mpi_##name##_ __attribute__((alias("nfmpi_" #name "_")));

DEFINE_MODULE_FUNCTION(create)
DEFINE_MODULE_FUNCTION(open)
DEFINE_MODULE_FUNCTION(delete)
DEFINE_MODULE_FUNCTION(inq_path)
