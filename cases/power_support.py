"""Power loss of all servers under load, with torn blocks and lost directory entries.

`FaultyDisk` reverts unflushed sectors. ext4 commits all directory changes with any `fsync`, which POSIX does not promise. A
preloaded library therefore records each directory's entries at its `fsync`, and later creations and renames are reverted.
"""

import ctypes
import os
import random
import shutil
import time
from collections import Counter
from pathlib import Path

from load_support import WORKLOAD_TYPES, HashedCheckpoints, LoadProcess
from storage_support import FaultyDisk, cut_power, move_target
from support import IS_CONTROL, LocalPool, run_process

RECORDER_SOURCE = r"""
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
"""


def parse_entries(text: str) -> dict[str, str]:
    """Return the name of each file handle."""
    return dict(line.split(" ", 1) for line in text.splitlines())


class PowerLossPool:
    """Creates the cluster of `pool` on a `FaultyDisk` per server, and leaves it stopped. `CASE_SEED` replaces `seed`."""

    def __init__(self, pool: LocalPool, seed: int) -> None:
        self.pool, self.seed = pool, int(os.environ.get("CASE_SEED", seed))
        self.generator = random.Random(self.seed)
        self.counts_by_name: dict[str, Counter[str]] = {}
        self.reverted_entry_count = 0
        library_path, self.listing_directory = Path("recorder.so").absolute(), Path("listings").absolute()
        self.listing_directory.mkdir()
        Path("recorder.c").write_text(RECORDER_SOURCE)
        run_process("cc", "-shared", "-fPIC", "-o", library_path, "recorder.c", check=True)
        self.library = ctypes.CDLL(library_path)
        self.library.list_entries.restype = ctypes.c_char_p
        self.environment = os.environ | {"LD_PRELOAD": library_path, "MOCK_LISTING_DIRECTORY": self.listing_directory}
        pool.create_cluster("--groups", 12)
        pool.stop_servers()
        self.disks = [
            FaultyDisk(f"disk-{index}", size_mib=512, seed=self.generator.getrandbits(31))
            for index in range(pool.server_count)
        ]
        self.directories = [move_target(pool, index, 0, disk.mount_point) for index, disk in enumerate(self.disks)]
        for directory in (path for root in self.directories for path in root.glob("**/")):
            self.get_listing_path(directory).write_bytes(self.library.list_entries(bytes(directory)))

    def get_listing_path(self, directory: Path) -> Path:
        return self.listing_directory / str(directory).replace("/", "_")

    def start_servers(self, *arguments: object) -> None:
        self.pool.start_servers(*arguments, env=self.environment)

    def revert_entries(self, directory: Path) -> None:
        """Revert creations and renames since the last `fsync` of each directory. Deletions and replacements persist."""
        listing_path = self.get_listing_path(directory)
        durable_names = parse_entries(listing_path.read_text()) if listing_path.exists() else {}
        current_names = parse_entries(self.library.list_entries(bytes(directory)).decode())
        replaced_names = {name for handle, name in durable_names.items() if handle not in current_names}
        handles = [
            handle
            for handle, name in current_names.items()
            if durable_names.get(handle) != name and name not in replaced_names
        ]
        self.reverted_entry_count += len(handles)
        # The temporary names let an exchange be reverted.
        for path in [(directory / current_names[handle]).rename(directory / handle) for handle in handles]:
            if path.name in durable_names:
                path.rename(directory / durable_names[path.name])
            elif path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
        for path in filter(Path.is_dir, directory.iterdir()):
            self.revert_entries(path)

    def cut_power_under_load(self) -> None:
        """Add the acknowledgments of a new load to `counts_by_name`. The control stops the servers normally."""
        self.pool.run_command("wait", "--all-up", "--timeout", 120)
        for disk in self.disks:
            disk.set_faults(flush_delay_microseconds=self.generator.randrange(1000, 5000))
        name = f"seed-{self.seed}-round-{len(self.counts_by_name)}"
        load = LoadProcess(name, (*WORKLOAD_TYPES, HashedCheckpoints))
        load.wait_for_acknowledgments(self.generator.randrange(4, 10))
        time.sleep(self.generator.random() / 2)
        if IS_CONTROL:
            self.pool.stop_servers()
        else:
            cut_power(self.pool, self.disks)
            for directory in self.directories:
                self.revert_entries(directory)
        self.counts_by_name[name] = load.kill_process()

    def describe_rounds(self) -> str:
        operation_count = sum(counts.total() for counts in self.counts_by_name.values())
        return f"seed={self.seed} operation_count={operation_count} reverted_entry_count={self.reverted_entry_count}"
