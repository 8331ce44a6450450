// Maps file names to trees of the pool.
#pragma once

#include <epochstore_files.h>
#include <limits.h>
#include <stdbool.h>

typedef struct {
    enum { LOCATION_NATIVE, LOCATION_PREFIXED, LOCATION_MOUNTED } kind;
    // The container of a prefixed name, or the source of a mount.
    char tree[2048];
    // The path from the root of the tree.
    char path[PATH_MAX];
    // The directory at which the kernel starts its lookup, or "" for the root: the working directory, or the root of a
    // bind mount. The kernel keeps its path even after another host has renamed it.
    char base_path[PATH_MAX];
    uint64_t base_inode_number;
    bool is_read_only;
} file_location;

// Returns whether `name` starts with "epochstore:". `name` may be NULL.
bool has_pool_prefix(const char *name);

// PnetCDF gets a prefixed name with this suffix. This library ignores it, but no POSIX call then finds a regular file.
#define NAME_SUFFIX "/."

// Returns the length of `name` without NAME_SUFFIX.
size_t get_original_length(const char *name);

// Sets `location->kind` even after an error, which only a name in the pool can cause.
int resolve_location(const char *name, file_location *location);

// Stores this process's connection to the tree, which stays open. `flags` is 0 or EPOCHSTORE_CREATE. Returns a status of
// the C library, and prints nothing.
int connect_to_tree(const file_location *location, int flags, epochstore_handle *file_system);

// Like connect_to_tree() before a lookup of `location->path`, but returns an MPI error class. It connects again if the
// container has been replaced, and fails if the base directory has moved.
int connect_to_current_tree(const file_location *location, int flags, epochstore_handle *file_system);

// Returns the absolute path of `name` if that is a symbolic link, or else NULL. The caller frees it.
char *find_link_path(const char *name);

// Deletes the file that has the prefixed `name`.
int delete_file(const char *name);
