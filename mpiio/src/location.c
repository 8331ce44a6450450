#include "location.h"

#include <libgen.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "errors.h"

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

// Returns the canonical path of `name`, whose last component need not exist, or NULL. The caller frees it.
static char *canonicalize_name(const char *name, struct stat *status) {
    if (stat(name, status) == 0) return realpath(name, NULL);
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
    char root[4096], mount_point[4096];
    if (!type || sscanf(line, "%*d %*d %u:%u %4095s %4095s", &major_number, &minor_number, root, mount_point) != 4) {
        return MPI_SUCCESS;
    }
    size_t length = strlen(unescape_field(mount_point));
    if (makedev(major_number, minor_number) != device || strncmp(path, mount_point, length) != 0 ||
        path[length] != '/') {
        return MPI_SUCCESS;
    }
    location->kind = LOCATION_MOUNTED;
    sscanf(type + strlen(MOUNT_TYPE_FIELD), "%2047s", location->tree);
    unescape_field(location->tree);
    // The root of a bind mount is a subdirectory of the tree.
    const char *directory = strcmp(root, "/") == 0 ? "" : unescape_field(root);
    if (snprintf(location->path, PATH_MAX, "%s%s", directory, path + length) < PATH_MAX) return MPI_SUCCESS;
    return report_error(MPI_ERR_BAD_FILE, "the path of \"%s\" in its container is too long", path);
}

int resolve_location(const char *name, file_location *location) {
    *location = (file_location){.kind = LOCATION_NATIVE};
    if (has_pool_prefix(name)) return parse_prefixed_name(name, location);
    struct stat status;
    char *path = name ? canonicalize_name(name, &status) : NULL, *line = NULL;
    FILE *mounts = path ? fopen("/proc/self/mountinfo", "re") : NULL;
    size_t capacity = 0;
    int error = MPI_SUCCESS;
    while (mounts && location->kind == LOCATION_NATIVE && getline(&line, &capacity, mounts) > 0) {
        error = match_mount(line, path, status.st_dev, location);
    }
    if (mounts) fclose(mounts);
    free(line);
    free(path);
    return error;
}

static int find_or_add_connection(const file_location *location, int flags, epochstore_handle *file_system) {
    for (tree_connection *connection = connections; connection; connection = connection->next) {
        if (connection->location.kind == location->kind && strcmp(connection->location.tree, location->tree) == 0) {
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

int connect_to_tree(const file_location *location, int flags, epochstore_handle *file_system) {
    pthread_mutex_lock(&connections_mutex);
    int status = find_or_add_connection(location, flags, file_system);
    pthread_mutex_unlock(&connections_mutex);
    return status;
}

int delete_file(const char *name) {
    file_location location;
    epochstore_handle file_system;
    RETURN_IF_ERROR(resolve_location(name, &location));
    RETURN_IF_ERROR(convert_error(connect_to_tree(&location, 0, &file_system)));
    return convert_error(epochstore_remove_file(file_system, location.path));
}
