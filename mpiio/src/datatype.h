// Decodes MPI datatypes.
#pragma once

#include "layout.h"

// Stores the layout of `type`, which the caller frees. After an error it is empty.
int flatten_datatype(MPI_Datatype type, byte_layout *layout);

// Stores a duplicate of a derived `type`, or a predefined `type` itself.
int copy_datatype(MPI_Datatype type, MPI_Datatype *copy);

// Frees `type` unless it is predefined.
void release_datatype(MPI_Datatype type);
