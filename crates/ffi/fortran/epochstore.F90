! The Fortran 2018 interface of epochstore. Compile this file with the application, and `use epochstore`.
! docs/use/c-and-fortran.md is the manual.
!
! Indexes start at 1 and the fastest dimension comes first, so t(x,y,z) is (z,y,x) in C and Python. Every subroutine
! has an optional `status`. Without it, an error prints its message and stops the program.

#ifdef __GFORTRAN__
#define PACKED_BY_CALLER , contiguous
! Its preprocessor has no operator that joins tokens.
#define EXPAND_NAME(name) name
#define JOIN_NAMES(prefix,suffix) EXPAND_NAME(prefix)EXPAND_NAME(_)EXPAND_NAME(suffix)
#if __GNUC__ >= 13
! These versions pass on the uninitialized `span` of an allocatable array.
#define HAS_ALLOCATABLE_EXTENTS
#endif
#else
#define PACKED_BY_CALLER
#define JOIN_TOKENS(prefix,suffix) prefix##_##suffix
#define JOIN_NAMES(prefix,suffix) JOIN_TOKENS(prefix,suffix)
#endif

#include "epochstore_addresses.inc"
#include "epochstore_bindings.inc"
#include "epochstore_descriptors.inc"
#include "epochstore_indexes.inc"
#include "epochstore_support.inc"
#include "epochstore_checkpoints.inc"
#include "epochstore_variables.inc"
#include "epochstore_requests.inc"

! One module per element type, from one template. Their generic interfaces merge in the module below.

#define IS_INTERFACE
#include "epochstore_types.inc"
#undef IS_INTERFACE

module epochstore
  use epochstore_constants
  use epochstore_support, only: epochstore_get_error_message
  use epochstore_checkpoints
  use epochstore_variables
  use epochstore_requests, only: epochstore_create_decomposition
  use epochstore_typed_text
  use epochstore_typed_logical
  use epochstore_typed_bool
  use epochstore_typed_int8
  use epochstore_typed_int16
  use epochstore_typed_int32
  use epochstore_typed_int64
  use epochstore_typed_float32
  use epochstore_typed_float64
  use epochstore_typed_complex64
  use epochstore_typed_complex128
  implicit none
end module

! The external procedures of those interfaces.
#include "epochstore_types.inc"
