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
    module procedure put_values_0, put_values_1, put_values_2, put_values_3, put_values_4
    module procedure put_values_5, put_values_6, put_values_7, put_values_8
  end interface
  interface epochstore_get
    module procedure get_values_0, get_values_1, get_values_2, get_values_3, get_values_4
    module procedure get_values_5, get_values_6, get_values_7, get_values_8
  end interface
  interface epochstore_set_attribute
    module procedure set_attribute_0, set_attribute_1, set_attribute_2, set_attribute_3, set_attribute_4
    module procedure set_attribute_5, set_attribute_6, set_attribute_7, set_attribute_8
  end interface
  interface epochstore_get_attribute
    module procedure get_attribute_0, get_attribute_1, get_attribute_2, get_attribute_3, get_attribute_4
    module procedure get_attribute_5, get_attribute_6, get_attribute_7, get_attribute_8
  end interface

#ifndef IS_TEXT
  public :: epochstore_put_zero_copy, epochstore_put_extents, epochstore_get_extents
  interface epochstore_put_zero_copy
    module procedure put_zero_copy_0, put_zero_copy_1, put_zero_copy_2, put_zero_copy_3, put_zero_copy_4
    module procedure put_zero_copy_5, put_zero_copy_6, put_zero_copy_7, put_zero_copy_8
  end interface
  interface epochstore_put_extents
    module procedure put_extents_0, put_extents_1, put_extents_2, put_extents_3, put_extents_4
    module procedure put_extents_5, put_extents_6, put_extents_7, put_extents_8
  end interface
  interface epochstore_get_extents
    module procedure get_extents_0, get_extents_1, get_extents_2, get_extents_3, get_extents_4
    module procedure get_extents_5, get_extents_6, get_extents_7, get_extents_8
  end interface
#endif

contains

#include "epochstore_elements.inc"

#define RANK 0
#define DIMENSIONS
#include "epochstore_ranked.inc"
#define RANK 1
#define DIMENSIONS (:)
#include "epochstore_ranked.inc"
#define RANK 2
#define DIMENSIONS (:, :)
#include "epochstore_ranked.inc"
#define RANK 3
#define DIMENSIONS (:, :, :)
#include "epochstore_ranked.inc"
#define RANK 4
#define DIMENSIONS (:, :, :, :)
#include "epochstore_ranked.inc"
#define RANK 5
#define DIMENSIONS (:, :, :, :, :)
#include "epochstore_ranked.inc"
#define RANK 6
#define DIMENSIONS (:, :, :, :, :, :)
#include "epochstore_ranked.inc"
#define RANK 7
#define DIMENSIONS (:, :, :, :, :, :, :)
#include "epochstore_ranked.inc"
#define RANK 8
#define DIMENSIONS (:, :, :, :, :, :, :, :)
#include "epochstore_ranked.inc"

end module
#undef TYPED_MODULE
#undef SELECTION_ARGUMENTS
#undef ELEMENT
#undef DATA_TYPE
#undef IS_TEXT
#undef IS_DEFAULT_LOGICAL
