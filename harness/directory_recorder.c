// The preloaded library of directory_entries.py.

#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// Returns a line "HANDLE NAME" per entry. Unlike an inode number, a file handle is not reused.
char *list_entries(const char *path) {
    char *text;
    size_t length;
    FILE *stream = open_memstream(&text, &length);
    DIR *directory = opendir(path);
    for (struct dirent *entry; (entry = readdir(directory));) {
        struct { struct file_handle header; unsigned char bytes[MAX_HANDLE_SZ]; } handle = {{MAX_HANDLE_SZ}};
        int mount_id;
        if (entry->d_name[0] == '.' || name_to_handle_at(dirfd(directory), entry->d_name, &handle.header, &mount_id, 0)) continue;
        for (unsigned index = 0; index < handle.header.handle_bytes; index++) fprintf(stream, "%02x", handle.bytes[index]);
        fprintf(stream, " %s\n", entry->d_name);
    }
    closedir(directory);
    fclose(stream);
    return text;
}

int fsync(int descriptor) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    struct stat status;
    if (fstat(descriptor, &status) || !S_ISDIR(status.st_mode)) return syscall(SYS_fsync, descriptor);
    if (getenv("MOCK_SKIPS_DIRECTORY_FSYNC")) return 0;
    char link[64], name[1024] = {0}, path[2048], temporary_path[2100];
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, name, sizeof name - 1) < 0) abort();
    for (char *slash; (slash = strchr(name, '/'));) *slash = '_';
    sprintf(path, "%s/%s", getenv("MOCK_LISTING_DIRECTORY"), name);
    sprintf(temporary_path, "%s.%d", path, getpid());
    pthread_mutex_lock(&mutex);
    // A listing is not atomic with another thread's rename, so two must be equal.
    char *entries = list_entries(link), *previous = NULL;
    do {
        free(previous);
        previous = entries;
        entries = list_entries(link);
    } while (strcmp(entries, previous));
    int result = syscall(SYS_fsync, descriptor);
    if (result == 0) {
        FILE *file = fopen(temporary_path, "w");
        if (!file || fputs(entries, file) < 0 || fclose(file) || rename(temporary_path, path)) abort();
    }
    free(previous);
    free(entries);
    pthread_mutex_unlock(&mutex);
    return result;
}
