! Instantiates epochstore_typed.inc for every element type.

#define TYPE_NAME text
#define ELEMENT character(*)
#define IS_TEXT
#include "epochstore_typed.inc"

#define TYPE_NAME logical
#define ELEMENT logical
#define DATA_TYPE EPOCHSTORE_BOOL
#define IS_DEFAULT_LOGICAL
#include "epochstore_typed.inc"

#define TYPE_NAME bool
#define ELEMENT logical(c_bool)
#define DATA_TYPE EPOCHSTORE_BOOL
#include "epochstore_typed.inc"

#define TYPE_NAME int8
#define ELEMENT integer(c_int8_t)
#define DATA_TYPE EPOCHSTORE_INT8
#include "epochstore_typed.inc"

#define TYPE_NAME int16
#define ELEMENT integer(c_int16_t)
#define DATA_TYPE EPOCHSTORE_INT16
#include "epochstore_typed.inc"

#define TYPE_NAME int32
#define ELEMENT integer(c_int32_t)
#define DATA_TYPE EPOCHSTORE_INT32
#include "epochstore_typed.inc"

#define TYPE_NAME int64
#define ELEMENT integer(c_int64_t)
#define DATA_TYPE EPOCHSTORE_INT64
#include "epochstore_typed.inc"

#define TYPE_NAME float32
#define ELEMENT real(c_float)
#define DATA_TYPE EPOCHSTORE_FLOAT32
#include "epochstore_typed.inc"

#define TYPE_NAME float64
#define ELEMENT real(c_double)
#define DATA_TYPE EPOCHSTORE_FLOAT64
#include "epochstore_typed.inc"

#define TYPE_NAME complex64
#define ELEMENT complex(c_float_complex)
#define DATA_TYPE EPOCHSTORE_COMPLEX64
#include "epochstore_typed.inc"

#define TYPE_NAME complex128
#define ELEMENT complex(c_double_complex)
#define DATA_TYPE EPOCHSTORE_COMPLEX128
#include "epochstore_typed.inc"
