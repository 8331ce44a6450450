// The C interface of epochstore's directories and files. docs/use/files.md is the manual.
// Generated from crates/ffi/src/files.rs. To update it, run: UPDATE_HEADER=1 cargo test -p epochstore-ffi
//
// - The rules, error codes and epochstore_close() of epochstore.h apply. A file system may be closed before its files.
// - A path starts at the container's root, with or without a leading slash, and follows no symbolic link.

#ifndef EPOCHSTORE_FILES_H
#define EPOCHSTORE_FILES_H

#include <epochstore.h>

// A flag of epochstore_open_file(): the handle may write. Every handle may read.
#define EPOCHSTORE_FILE_WRITE 1

// Creates the file if it does not exist. Any number of processes may do so at once.
#define EPOCHSTORE_FILE_CREATE 2

// Creates the file, and fails with EPOCHSTORE_ERROR_ALREADY_EXISTS if it exists.
#define EPOCHSTORE_FILE_EXCLUSIVE 4

// Truncates the file to 0 bytes. It needs EPOCHSTORE_FILE_WRITE.
#define EPOCHSTORE_FILE_TRUNCATE 8

// The kind of a regular file.
#define EPOCHSTORE_KIND_FILE 0

// The kind of a directory.
#define EPOCHSTORE_KIND_DIRECTORY 1

// The kind of a symbolic link, which only a mount creates and follows.
#define EPOCHSTORE_KIND_SYMBOLIC_LINK 2

// The properties of a path.
typedef struct epochstore_path_status {
    // One of the EPOCHSTORE_KIND values.
    int kind;
    // The permission bits.
    int mode;
    // The size in bytes.
    uint64_t size;
    // Microseconds since 1970.
    uint64_t modification_time;
} epochstore_path_status;

// `count` runs of `length` bytes in a file. Run `i` starts at `offset + i * stride`.
typedef struct epochstore_file_span {
    // The offset of the first run.
    uint64_t offset;
    // The length of each run.
    uint64_t length;
    // The distance between the starts of two runs.
    uint64_t stride;
    // The count of runs; 1 for a contiguous range.
    uint64_t count;
} epochstore_file_span;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Opens the tree of `container`, or of its `snapshot` unless that is NULL. It shares its connection, as runs do.
// A NULL `pool_file` stands for EPOCHSTORE_POOL. `flags` is 0, or EPOCHSTORE_CREATE to create the container.
int epochstore_open_file_system(const char *pool_file,
                                const char *container,
                                const char *snapshot,
                                int flags,
                                epochstore_handle *file_system);

// Like epochstore_open_file_system() for the tree that a mount serves. `mount_source` is the field that follows the type
// `fuse.epochstore` in /proc/self/mountinfo. Fails if the mount belongs to another pool than `pool_file`.
int epochstore_open_mounted_file_system(const char *pool_file,
                                        const char *mount_source,
                                        epochstore_handle *file_system);

// Returns the properties of a path.
int epochstore_get_path_status(epochstore_handle file_system, const char *path, struct epochstore_path_status *status);

// Returns the `st_ino` that a mount reports for a path other than the root.
int epochstore_get_inode_number(epochstore_handle file_system, const char *path, uint64_t *inode_number);

// Calls `visit` with `context` for each entry of a directory, in ascending name order. `name` is valid during that call.
int epochstore_list_directory(epochstore_handle file_system,
                              const char *path,
                              void (*visit)(void *context, const char *name, int kind),
                              void *context);

// Creates the directories of `path` that do not exist. Any number of processes may do so at once.
int epochstore_create_directories(epochstore_handle file_system, const char *path);

// Removes an empty directory.
int epochstore_remove_directory(epochstore_handle file_system, const char *path);

// Removes a file and frees its space. Its open handles fail with EPOCHSTORE_ERROR_NOT_FOUND from then on.
int epochstore_remove_file(epochstore_handle file_system, const char *path);

// Moves a file or a directory atomically, and replaces a file or an empty directory at `target`.
int epochstore_rename_path(epochstore_handle file_system, const char *source, const char *target);

// Opens a file with a combination of the EPOCHSTORE_FILE flags. A new file keeps `chunk_bytes` consecutive bytes in one
// group: 4 KiB to 2 GiB, or 0 for the default. epochstore_close() closes the file after epochstore_sync_file().
int epochstore_open_file(epochstore_handle file_system,
                         const char *path,
                         int flags,
                         uint64_t chunk_bytes,
                         epochstore_handle *file);

// Stores in `buffer` what other processes need for epochstore_attach_file(), and its size in `length`. A `capacity` of
// 4096 is enough. The bytes contain no secret.
int epochstore_export_file(epochstore_handle file, void *buffer, size_t capacity, size_t *length);

// Opens a file that another process exported, with the same access, without any request to the pool. `file_system` may
// be any file system of that pool. Only the exporter's syncs update the modification time.
int epochstore_attach_file(epochstore_handle file_system, const void *buffer, size_t length, epochstore_handle *file);

// Queues a copy of `data`, which is the concatenation of the runs of `spans`. Of overlapping runs the later wins. It
// waits while the buffers are full, and for the commit of a run above 16 MiB, which is not copied. After a write has
// failed, every later transfer and sync fails too.
int epochstore_write_file(epochstore_handle file,
                          const struct epochstore_file_span *spans,
                          size_t span_count,
                          const void *data);

// Fills `buffer` with the concatenation of the runs of `spans`. Holes, and bytes beyond the end of the file, are zero.
// Unless `read_bytes` is NULL, it gets the count of bytes before that end. Sequential and evenly strided calls with
// one run each are read ahead.
int epochstore_read_file(epochstore_handle file,
                         const struct epochstore_file_span *spans,
                         size_t span_count,
                         void *buffer,
                         size_t *read_bytes);

// Like epochstore_read_file() for a handle without queued writes, but short reads that follow each other closely are
// served from memory. It may miss the writes since the last epochstore_expire_file_cache() or sync, or see parts of them.
int epochstore_read_file_cached(epochstore_handle file,
                                const struct epochstore_file_span *spans,
                                size_t span_count,
                                void *buffer,
                                size_t *read_bytes);

// Makes later calls of epochstore_read_file_cached() see everything that has been synced by now. It sends no request.
int epochstore_expire_file_cache(epochstore_handle file);

// Makes this process's later commits follow `minimum`, which is 0 or a result of this function in any process of the same
// pool. Stores in `epoch` one that is at least `minimum` and that of each completed commit. It sends no request.
int epochstore_advance_file_epoch(epochstore_handle file,
                                  uint64_t minimum,
                                  uint64_t *epoch);

// Opens the state of `file` at a result of epochstore_advance_file_epoch(), read-only and without any request. Reads
// fail once that epoch has left the container's history window.
int epochstore_open_file_at_epoch(epochstore_handle file, uint64_t epoch, epochstore_handle *earlier_file);

// Makes this handle's writes durable, or returns the first failure among them. Its later reads see everything that
// other handles have synced by now.
int epochstore_sync_file(epochstore_handle file);

// Returns the size, including this handle's queued writes. It may ask every group, so one rank should broadcast it.
int epochstore_get_file_size(epochstore_handle file, uint64_t *size);

// Truncates the file, or extends it with zeros, after this handle's queued writes.
int epochstore_set_file_size(epochstore_handle file, uint64_t size);

// Like epochstore_set_file_size(), but leaves a longer file unchanged, and erases no concurrent write.
int epochstore_extend_file(epochstore_handle file, uint64_t size);

// Sets `is_same` to 1 if two handles refer to the same file, and otherwise to 0, without any request to the pool.
int epochstore_is_same_file(epochstore_handle file, epochstore_handle other_file, int *is_same);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* EPOCHSTORE_FILES_H */
