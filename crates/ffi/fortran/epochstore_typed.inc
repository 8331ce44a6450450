! The template of the puts, gets and attributes of one element type, for scalars and arrays of rank 1 to 8.

#ifdef IS_TEXT
#define SELECTION_ARGUMENTS start, count, stride
#else
#define SELECTION_ARGUMENTS start, count, stride, memory_start
#endif

module TYPED_MODULE
  use epochstore_requests
  implicit none
  private

  public :: epochstore_put, epochstore_get, epochstore_set_attribute, epochstore_get_attribute
  interface epochstore_put
    module procedure put_values
  end interface
  interface epochstore_get
    module procedure get_values
  end interface
  interface epochstore_set_attribute
    module procedure set_attribute
  end interface
  interface epochstore_get_attribute
    module procedure get_attribute
  end interface

#ifndef IS_TEXT
  public :: epochstore_put_zero_copy, epochstore_put_extents, epochstore_get_extents
  interface epochstore_put_zero_copy
    module procedure put_zero_copy
  end interface
  interface epochstore_put_extents
    module procedure put_extents
  end interface
  interface epochstore_get_extents
    module procedure get_extents
  end interface

  public :: epochstore_put_decomposed, epochstore_get_decomposed, epochstore_start_get, epochstore_start_get_decomposed
  interface epochstore_put_decomposed
    module procedure put_decomposed
  end interface
  interface epochstore_get_decomposed
    module procedure get_decomposed
  end interface
  interface epochstore_start_get
    module procedure start_get
  end interface
  interface epochstore_start_get_decomposed
    module procedure start_get_decomposed
  end interface
#endif

contains

#include "epochstore_elements.inc"

#include "epochstore_transfers.inc"

end module
#undef TYPED_MODULE
#undef SELECTION_ARGUMENTS
#undef ELEMENT
#undef DATA_TYPE
#undef IS_TEXT
#undef IS_DEFAULT_LOGICAL
