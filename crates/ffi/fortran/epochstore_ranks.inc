! Instantiates epochstore_specifics.inc for every rank. gfortran needs fixed ranks, because at an assumed rank it passes
! an empty section like an array of assumed size.

#ifdef IS_INTERFACE
! gfortran compares an interface with the definition, unless the procedure's name is also generic.
#define BEGIN_GENERIC(generic) interface SPECIFIC(generic)
#define END_GENERIC(generic) end interface; interface generic; procedure SPECIFIC(generic); end interface
#define IMPORT_NAMES import
#define STATEMENT(text)
#else
#define BEGIN_GENERIC(generic)
#define END_GENERIC(generic)
#define IMPORT_NAMES use, intrinsic :: iso_c_binding; use TRANSFER_MODULE, attribute => ACTUAL_ATTRIBUTE
#define STATEMENT(text) text
#endif

#ifdef __GFORTRAN__
! A get with `memory_start` resolves to `get_box_int32` or `get_box_int64`.
#define MEMORY_START_TYPE type(absent_argument_t)
#define RANK_NUMBER 0
#define RANK_SHAPE
#include "epochstore_specifics.inc"
#define RANK_NUMBER 1
#define RANK_SHAPE (:)
#include "epochstore_specifics.inc"
#define RANK_NUMBER 2
#define RANK_SHAPE (:, :)
#include "epochstore_specifics.inc"
#define RANK_NUMBER 3
#define RANK_SHAPE (:, :, :)
#include "epochstore_specifics.inc"
#define RANK_NUMBER 4
#define RANK_SHAPE (:, :, :, :)
#include "epochstore_specifics.inc"
#define RANK_NUMBER 5
#define RANK_SHAPE (:, :, :, :, :)
#include "epochstore_specifics.inc"
#define RANK_NUMBER 6
#define RANK_SHAPE (:, :, :, :, :, :)
#include "epochstore_specifics.inc"
#define RANK_NUMBER 7
#define RANK_SHAPE (:, :, :, :, :, :, :)
#include "epochstore_specifics.inc"
#define RANK_NUMBER 8
#define RANK_SHAPE (:, :, :, :, :, :, :, :)
#include "epochstore_specifics.inc"

! gfortran selects the last matching procedure, so these receive whole pointers and whole allocatable arrays.
#undef MEMORY_START_TYPE
#define MEMORY_START_TYPE type(*), dimension(..)
#define VALUES_ATTRIBUTE POINTER_ATTRIBUTE
#define IS_POINTER
#define RANK_NUMBER pointer
#define RANK_SHAPE (..)
#include "epochstore_specifics.inc"
#define VALUES_ATTRIBUTE ALLOCATABLE_ATTRIBUTE
#define RANK_NUMBER allocatable
#define RANK_SHAPE (..)
#include "epochstore_specifics.inc"
#ifdef IS_TEXT
#define TEXT_ATTRIBUTE pointer
#define INPUT_ATTRIBUTES pointer
#include "epochstore_deferred_texts.inc"
#define TEXT_ATTRIBUTE allocatable
#define INPUT_ATTRIBUTES allocatable, intent(in)
#include "epochstore_deferred_texts.inc"
#endif
#else
#define MEMORY_START_TYPE type(*), dimension(..)
#define RANK_NUMBER 0
#define RANK_SHAPE (..)
#include "epochstore_specifics.inc"
#endif

#undef BEGIN_GENERIC
#undef END_GENERIC
#undef IMPORT_NAMES
#undef STATEMENT
#undef MEMORY_START_TYPE
