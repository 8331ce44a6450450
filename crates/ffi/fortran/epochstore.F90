! The Fortran 2018 interface of epochstore. Compile this file with the application, and `use epochstore`.
! docs/c-and-fortran.md is the manual.
!
! Indexes start at 1 and the fastest dimension comes first, so t(x,y,z) is (z,y,x) in C and Python. Every subroutine
! has an optional `status`. Without it, an error prints its message and stops the program.

#include "epochstore_bindings.inc"
#include "epochstore_descriptors.inc"
#include "epochstore_indexes.inc"
#include "epochstore_support.inc"
#include "epochstore_checkpoints.inc"
#include "epochstore_variables.inc"
#include "epochstore_requests.inc"

! One module per element type, from one template. Their generic interfaces merge in the module below.

#define TYPED_MODULE epochstore_typed_text
#define ELEMENT character(*)
#define IS_TEXT
#include "epochstore_typed.inc"

#define TYPED_MODULE epochstore_typed_logical
#define ELEMENT logical
#define DATA_TYPE EPOCHSTORE_BOOL
#define IS_DEFAULT_LOGICAL
#include "epochstore_typed.inc"

#define TYPED_MODULE epochstore_typed_bool
#define ELEMENT logical(c_bool)
#define DATA_TYPE EPOCHSTORE_BOOL
#include "epochstore_typed.inc"

#define TYPED_MODULE epochstore_typed_int8
#define ELEMENT integer(c_int8_t)
#define DATA_TYPE EPOCHSTORE_INT8
#include "epochstore_typed.inc"

#define TYPED_MODULE epochstore_typed_int16
#define ELEMENT integer(c_int16_t)
#define DATA_TYPE EPOCHSTORE_INT16
#include "epochstore_typed.inc"

#define TYPED_MODULE epochstore_typed_int32
#define ELEMENT integer(c_int32_t)
#define DATA_TYPE EPOCHSTORE_INT32
#include "epochstore_typed.inc"

#define TYPED_MODULE epochstore_typed_int64
#define ELEMENT integer(c_int64_t)
#define DATA_TYPE EPOCHSTORE_INT64
#include "epochstore_typed.inc"

#define TYPED_MODULE epochstore_typed_float32
#define ELEMENT real(c_float)
#define DATA_TYPE EPOCHSTORE_FLOAT32
#include "epochstore_typed.inc"

#define TYPED_MODULE epochstore_typed_float64
#define ELEMENT real(c_double)
#define DATA_TYPE EPOCHSTORE_FLOAT64
#include "epochstore_typed.inc"

#define TYPED_MODULE epochstore_typed_complex64
#define ELEMENT complex(c_float_complex)
#define DATA_TYPE EPOCHSTORE_COMPLEX64
#include "epochstore_typed.inc"

#define TYPED_MODULE epochstore_typed_complex128
#define ELEMENT complex(c_double_complex)
#define DATA_TYPE EPOCHSTORE_COMPLEX128
#include "epochstore_typed.inc"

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
