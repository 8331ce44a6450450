// Blocking collective transfers.
#pragma once

#include "transfer.h"

// Collective. A rank whose arguments are invalid takes part with an empty transfer.
int transfer_collectively(file_transfer *transfer);
