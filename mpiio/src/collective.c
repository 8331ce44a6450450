#include "collective.h"

int transfer_collectively(file_transfer *transfer) {
    pool_file *file = transfer->file;
    if (!transfer->is_write && !(file->access_mode & MPI_MODE_RDONLY)) RETURN_IF_ERROR(sync_all_ranks(file));
    return transfer_independently(transfer);
}
