#include "location.h"

#include <fcntl.h>
#include <libgen.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "errors.h"
#include "reentry.h"

// The limit of Linux for the symbolic links of one lookup.
enum { LINK_COUNT_MAX = 40 };

static const char POOL_PREFIX[] = "epochstore:";
static const char MOUNT_TYPE_FIELD[] = " - fuse.epochstore ";

typedef struct tree_connection {
    struct tree_connection *next;
    file_location location;
    epochstore_handle file_system;
} tree_connection;

static tree_connection *connections;
static pthread_mutex_t connections_mutex = PTHREAD_MUTEX_INITIALIZER;

bool has_pool_prefix(const char *name) {
    return name && strncmp(name, POOL_PREFIX, strlen(POOL_PREFIX)) == 0;
}

size_t get_original_length(const char *name) {
    size_t length = strlen(name), suffix_length = strlen(NAME_SUFFIX);
    bool has_suffix = has_pool_prefix(name) && strcmp(name + length - suffix_length, NAME_SUFFIX) == 0;
    return has_suffix ? length - suffix_length : length;
}

static int parse_prefixed_name(const char *name, file_location *location) {
    location->kind = LOCATION_PREFIXED;
    const char *container = name + strlen(POOL_PREFIX);
    container += strspn(container, "/");
    size_t length = strcspn(container, "/");
    const char *path = container + length;
    ptrdiff_t path_length = name + get_original_length(name) - path;
    if (path_length < 2)
        return report_error(MPI_ERR_BAD_FILE, "file name \"%s\" is not epochstore:CONTAINER/PATH", name);
    if (length >= sizeof location->tree || strlen(path) >= sizeof location->path) {
        return report_error(MPI_ERR_BAD_FILE, "a file name of %zu bytes is too long", strlen(name));
    }
    memcpy(location->tree, container, length);
    memcpy(location->path, path, path_length);
    return MPI_SUCCESS;
}

// Returns `name` with a canonical parent directory, which `status` describes, or NULL. The caller frees it.
static char *canonicalize_parent(const char *name, struct stat *status) {
    char *copy = strdup(name), *parent = copy ? realpath(dirname(copy), NULL) : NULL, *path;
    const char *separator = strrchr(name, '/');
    if (!parent || stat(parent, status) != 0 ||
        asprintf(&path, "%s/%s", parent, separator ? separator + 1 : name) < 0) {
        path = NULL;
    }
    free(parent);
    free(copy);
    return path;
}

// Returns the canonical path of `name`, whose last component need not exist, or NULL. The caller frees it.
static char *canonicalize_name(const char *name, struct stat *status, int link_count) {
    if (stat(name, status) == 0) return realpath(name, NULL);
    char *path = canonicalize_parent(name, status), target[PATH_MAX] = "", *target_path, *result = NULL;
    if (!path || readlink(path, target, sizeof target - 1) < 0) return path;
    strrchr(path, '/')[1] = '\0';
    if (link_count < LINK_COUNT_MAX && asprintf(&target_path, "%s%s", target[0] == '/' ? "" : path, target) >= 0) {
        result = canonicalize_name(target_path, status, link_count + 1);
        free(target_path);
    }
    free(path);
    return result;
}

char *find_link_path(const char *name) {
    struct stat status;
    return lstat(name, &status) == 0 && S_ISLNK(status.st_mode) ? canonicalize_parent(name, &status) : NULL;
}

// Decodes the octal escapes of a field of mountinfo in place.
static char *unescape_field(char *field) {
    char *output = field;
    for (const char *input = field; *input;) {
        unsigned byte = (unsigned char)*input;
        int length = 1;
        sscanf(input, "\\%3o%n", &byte, &length);
        *output++ = (char)byte;
        input += length;
    }
    *output = '\0';
    return field;
}

// Fills `location` if `line` of mountinfo is an epochstore mount of `device` that contains `path`.
static int match_mount(const char *line, const char *path, dev_t device, file_location *location) {
    const char *type = strstr(line, MOUNT_TYPE_FIELD);
    unsigned major_number, minor_number;
    char root[4096], mount_point[4096], access[3];
    if (!type ||
        sscanf(line, "%*d %*d %u:%u %4095s %4095s %2s", &major_number, &minor_number, root, mount_point, access) != 5) {
        return MPI_SUCCESS;
    }
    size_t length = strlen(unescape_field(mount_point));
    if (makedev(major_number, minor_number) != device || strncmp(path, mount_point, length) != 0 ||
        (path[length] != '/' && path[length] != '\0')) {
        return MPI_SUCCESS;
    }
    location->kind = LOCATION_MOUNTED;
    location->is_read_only = strcmp(access, "ro") == 0;
    sscanf(type + strlen(MOUNT_TYPE_FIELD), "%2047s", location->tree);
    unescape_field(location->tree);
    // The root of a bind mount is a subdirectory of the tree.
    const char *directory = strcmp(root, "/") == 0 ? "" : unescape_field(root);
    struct stat status;
    if (directory[0] && stat(mount_point, &status) == 0) {
        strcpy(location->base_path, directory);
        location->base_inode_number = status.st_ino;
    }
    if (snprintf(location->path, PATH_MAX, "%s%s", directory, path + length) < PATH_MAX) return MPI_SUCCESS;
    return report_error(MPI_ERR_BAD_FILE, "the path of \"%s\" in its container is too long", path);
}

// Returns the ID of the visible mount of `name`, or of the parent of its canonical `path` if it is missing, or -1.
static int get_mount_id(const char *name, const char *path) {
    int descriptor = open(name, O_PATH | O_CLOEXEC), mount_id = -1;
    if (descriptor < 0) descriptor = open(dirname(strdupa(path)), O_PATH | O_CLOEXEC);
    if (descriptor < 0) return -1;
    char text[64];
    snprintf(text, sizeof text, "/proc/self/fdinfo/%d", descriptor);
    FILE *fields = fopen(text, "re");
    while (fields && fgets(text, sizeof text, fields)) sscanf(text, "mnt_id: %d", &mount_id);
    if (fields) fclose(fields);
    close(descriptor);
    return mount_id;
}

// Fills `location` if `name` is under a mount. `status` describes it, or its parent if it does not exist.
static int find_mount(const char *name, struct stat *status, file_location *location) {
    char *path = name ? canonicalize_name(name, status, 0) : NULL, *line = NULL;
    FILE *mounts = path ? fopen("/proc/self/mountinfo", "re") : NULL;
    size_t capacity = 0;
    int error = MPI_SUCCESS, mount_id = path ? get_mount_id(name, path) : -1;
    while (mounts && location->kind == LOCATION_NATIVE && getline(&line, &capacity, mounts) > 0) {
        if (mount_id < 0 || atoi(line) == mount_id) error = match_mount(line, path, status->st_dev, location);
    }
    if (mounts) fclose(mounts);
    free(line);
    free(path);
    return error;
}

int resolve_location(const char *name, file_location *location) {
    *location = (file_location){.kind = LOCATION_NATIVE};
    if (has_pool_prefix(name)) return parse_prefixed_name(name, location);
    struct stat status;
    file_location directory = {.kind = LOCATION_NATIVE};
    // This comes first, because a lookup of the outdated path makes getcwd() fail.
    if (name && name[0] != '/') find_mount(".", &status, &directory);
    RETURN_IF_ERROR(find_mount(name, &(struct stat){0}, location));
    if (directory.path[0] && strcmp(directory.tree, location->tree) == 0) {
        strcpy(location->base_path, directory.path);
        location->base_inode_number = status.st_ino;
    }
    return MPI_SUCCESS;
}

// A new connection hides `stale_file_system`, which stays open for the files and threads that use it.
static int find_or_add_connection(const file_location *location, int flags, epochstore_handle stale_file_system,
                                  epochstore_handle *file_system) {
    for (tree_connection *connection = connections; connection; connection = connection->next) {
        if (connection->location.kind == location->kind && strcmp(connection->location.tree, location->tree) == 0) {
            if (connection->file_system == stale_file_system) break;
            *file_system = connection->file_system;
            return EPOCHSTORE_OK;
        }
    }
    int status = location->kind == LOCATION_MOUNTED
                     ? epochstore_open_mounted_file_system(NULL, location->tree, file_system)
                     : epochstore_open_file_system(NULL, location->tree, NULL, flags, file_system);
    if (status != EPOCHSTORE_OK) return status;
    tree_connection *connection = resize_array(NULL, 1, sizeof *connection);
    *connection = (tree_connection){connections, *location, *file_system};
    connections = connection;
    return EPOCHSTORE_OK;
}

static int renew_connection(const file_location *location, int flags, epochstore_handle stale_file_system,
                            epochstore_handle *file_system) {
    pthread_mutex_lock(&connections_mutex);
    int status = find_or_add_connection(location, flags, stale_file_system, file_system);
    pthread_mutex_unlock(&connections_mutex);
    return status;
}

int connect_to_tree(const file_location *location, int flags, epochstore_handle *file_system) {
    return renew_connection(location, flags, 0, file_system);
}

static int check_base_directory(const file_location *location, epochstore_handle file_system) {
    if (!location->base_path[0]) return MPI_SUCCESS;
    uint64_t inode_number;
    int status = epochstore_get_inode_number(file_system, location->base_path, &inode_number);
    if (status != EPOCHSTORE_ERROR_NOT_FOUND) RETURN_IF_ERROR(convert_error(status));
    if (inode_number == location->base_inode_number) return MPI_SUCCESS;
    return report_error(MPI_ERR_BAD_FILE, "the working directory or bind mount \"%s\" has been renamed or removed",
                        location->base_path);
}

int connect_to_current_tree(const file_location *location, int flags, epochstore_handle *file_system) {
    RETURN_IF_ERROR(convert_error(connect_to_tree(location, flags, file_system)));
    int status = epochstore_get_path_status(*file_system, "/", &(epochstore_path_status){0});
    if (status == EPOCHSTORE_ERROR_NOT_FOUND) status = renew_connection(location, flags, *file_system, file_system);
    RETURN_IF_ERROR(convert_error(status));
    return check_base_directory(location, *file_system);
}

int delete_file(const char *name) {
    ENTER_CALL();
    file_location location;
    epochstore_handle file_system;
    RETURN_IF_ERROR(resolve_location(name, &location));
    RETURN_IF_ERROR(connect_to_current_tree(&location, 0, &file_system));
    return convert_error(epochstore_remove_file(file_system, location.path));
}
