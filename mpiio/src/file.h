// The table of open pool files. The MPI_File of a pool file is the address of its entry.
#pragma once

#include <epochstore_files.h>
#include <sys/param.h>
#include <sys/queue.h>

#include "errors.h"
#include "layout.h"

typedef struct {
    MPI_Offset displacement;
    MPI_Datatype etype, filetype;
    MPI_Count etype_bytes;
    // The end of the highest byte that the filetype selects.
    int64_t filetype_end;
    // The file offsets of the positions below this one are strictly ascending.
    int64_t ascending_bytes;
    const char *representation;
    byte_layout layout;
} file_view;

typedef struct {
    int64_t start, end;
} byte_range;

#define EMPTY_RANGE ((byte_range){INT64_MAX, 0})

static inline byte_range merge_ranges(byte_range left, byte_range right) {
    return (byte_range){MIN(left.start, right.start), MAX(left.end, right.end)};
}

static inline bool have_overlap(byte_range left, byte_range right) {
    return left.start < right.end && right.start < left.end;
}

// Which calls may have writes in a handle's queue: none, only blocking collective ones, or any.
typedef enum { QUEUE_EMPTY, QUEUE_COLLECTIVE, QUEUE_INDEPENDENT } queue_state;

// The tags of the messages on a file's communicator.
enum { LAYOUT_TAG, DATA_TAG, SUMMARY_TAG };

typedef struct pool_file {
    bool is_open;
    LIST_ENTRY(pool_file) list_entry;
    // A circular list of this process's handles of the same file.
    struct pool_file *next_handle;
    _Atomic queue_state queue;
    // The loss of a committed write. Like a failed commit, it fails every later write and sync.
    _Atomic int write_error;
    // The count of ordering calls at the last expiry of the cache.
    _Atomic uint64_t cache_version;
    // Contains the collective writes that any rank may have queued. It is the same on every rank.
    byte_range collective_range;
    // Contains those of this rank.
    byte_range rank_range;
    // A private duplicate, whose errors are fatal.
    MPI_Comm communicator;
    int rank, rank_count, access_mode;
    epochstore_handle file_system;
    // The path in `file_system`.
    char *path;
    // As a mount shows it, or 0 if it is unknown.
    uint64_t inode_number;
    // On rank 0, the absolute path of the symbolic link that MPI_MODE_DELETE_ON_CLOSE removes, or NULL.
    char *link_path;
    // The attached handle, for all transfers.
    epochstore_handle data;
    // On rank 0, the handle whose syncs update the modification time. 0 elsewhere.
    epochstore_handle exporter;
    MPI_Errhandler error_handler;
    file_view view;
    // Whether the view of any rank consists of short runs.
    bool has_short_runs;
    // In etypes. Only collective calls move the shared pointer, so every rank has a copy.
    _Atomic MPI_Offset individual_pointer, shared_pointer;
    bool has_split_transfer;
    int64_t split_transfer_bytes;
} pool_file;

// Copies `contents` into a free entry.
int register_file(const pool_file *contents, pool_file **file);
void unregister_file(pool_file *file);

// Returns the entry `index`, which may be free, or NULL after the last one.
const pool_file *get_table_entry(size_t index);

// Returns NULL for a handle of the MPI library.
pool_file *find_pool_file(MPI_File handle);

// Checks that the access mode allows a write or a read.
int check_access(const pool_file *file, bool is_write);

static inline bool is_writable(const pool_file *file) {
    return !(file->access_mode & MPI_MODE_RDONLY);
}

// Returns the current size, after this process's writes.
int get_size(pool_file *file, MPI_Offset *size);

// Raises the error for the handle of a closed file.
int reject_closed_file(void);

// Calls the error handler of `file`, or of MPI_FILE_NULL if `file` is NULL, unless `error` is MPI_SUCCESS. Returns
// `error`.
int handle_error(pool_file *file, int error);
