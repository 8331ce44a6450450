! The template of the puts, gets and attributes of one element type, for scalars and arrays of rank 1 to 8.
!
! Real types have one procedure per rank, because gfortran crashes on z%im as an argument of assumed rank. The others
! share one, which compiles faster.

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
#define PREFIX put_values_
#include "epochstore_specifics.inc"
  end interface
  interface epochstore_get
#define PREFIX get_values_
#include "epochstore_specifics.inc"
  end interface
  interface epochstore_set_attribute
#define PREFIX set_attribute_
#include "epochstore_specifics.inc"
  end interface
  interface epochstore_get_attribute
#define PREFIX get_attribute_
#include "epochstore_specifics.inc"
  end interface

#ifndef IS_TEXT
  public :: epochstore_put_zero_copy, epochstore_put_extents, epochstore_get_extents
  interface epochstore_put_zero_copy
#define PREFIX put_zero_copy_
#include "epochstore_specifics.inc"
  end interface
  interface epochstore_put_extents
#define PREFIX put_extents_
#include "epochstore_specifics.inc"
  end interface
  interface epochstore_get_extents
#define PREFIX get_extents_
#include "epochstore_specifics.inc"
  end interface

  public :: epochstore_put_decomposed, epochstore_get_decomposed, epochstore_start_get, epochstore_start_get_decomposed
  interface epochstore_put_decomposed
#define PREFIX put_decomposed_
#include "epochstore_specifics.inc"
  end interface
  interface epochstore_get_decomposed
#define PREFIX get_decomposed_
#include "epochstore_specifics.inc"
  end interface
  interface epochstore_start_get
#define PREFIX start_get_
#include "epochstore_specifics.inc"
  end interface
  interface epochstore_start_get_decomposed
#define PREFIX start_get_decomposed_
#include "epochstore_specifics.inc"
  end interface
#endif

contains

#include "epochstore_elements.inc"

#ifdef HAS_FIXED_RANKS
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
#else
#define RANK any
#define DIMENSIONS (..)
#include "epochstore_ranked.inc"
#endif

end module
#undef TYPED_MODULE
#undef SELECTION_ARGUMENTS
#undef ELEMENT
#undef DATA_TYPE
#undef HAS_FIXED_RANKS
#undef IS_TEXT
#undef IS_DEFAULT_LOGICAL
