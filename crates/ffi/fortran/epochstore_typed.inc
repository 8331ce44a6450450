! The template of the puts, gets and attributes of one element type, for scalars and arrays of rank 1 to 8: with
! IS_INTERFACE its modules, and otherwise its external procedures.

#ifdef IS_TEXT
#define SELECTION_ARGUMENTS start, count, stride
#else
#define SELECTION_ARGUMENTS start, count, stride, memory_start
#endif
#define TRANSFER_MODULE JOIN_NAMES(epochstore_transfers,TYPE_NAME)

#ifdef IS_INTERFACE
module TRANSFER_MODULE
  use epochstore_requests
  implicit none
  private
  public :: epochstore_handle, absent_argument_t, write_array, read_array, read_handle
  public :: NO_ATTRIBUTE, POINTER_ATTRIBUTE, ALLOCATABLE_ATTRIBUTE
  public :: SELECTION_REQUEST, ZERO_COPY_REQUEST, EXTENTS_REQUEST, ATTRIBUTE_REQUEST, DECOMPOSED_REQUEST
  public :: ALLOCATABLE_EXTENTS_REQUEST
#ifndef IS_TEXT
  public :: start_get, start_get_decomposed
#ifdef __GFORTRAN__
  public :: get_box_int32, get_box_int64
#endif
#elif defined(__GFORTRAN__)
  public :: transfer_texts
#endif

contains

#include "epochstore_elements.inc"

#include "epochstore_transfers.inc"

end module

module JOIN_NAMES(epochstore_typed,TYPE_NAME)
  use, intrinsic :: iso_c_binding
  use TRANSFER_MODULE
  implicit none
  private
  public :: epochstore_put, epochstore_get, epochstore_set_attribute, epochstore_get_attribute

#if defined(__GFORTRAN__) && !defined(IS_TEXT)
  interface epochstore_get
    module procedure get_box_int32, get_box_int64
  end interface
#endif

#include "epochstore_ranks.inc"

#ifndef IS_TEXT
  public :: epochstore_put_zero_copy, epochstore_put_extents, epochstore_get_extents
  public :: epochstore_put_decomposed, epochstore_get_decomposed, epochstore_start_get, epochstore_start_get_decomposed
  interface epochstore_start_get
    module procedure start_get
  end interface
  interface epochstore_start_get_decomposed
    module procedure start_get_decomposed
  end interface
#endif
end module
#else
#include "epochstore_ranks.inc"
#endif

#undef TRANSFER_MODULE
#undef TYPE_NAME
#undef SELECTION_ARGUMENTS
#undef ELEMENT
#undef DATA_TYPE
#undef IS_TEXT
#undef IS_DEFAULT_LOGICAL
