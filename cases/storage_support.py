"""Block devices with injectable faults, and helpers for servers with several data directories.

A `FaultyDisk` is a real file system on a loop device. The loop device's backing file is served by a FUSE process, which
fails, delays or reverts block requests. The cases need root, /dev/fuse, loop devices and `cc`.
"""

import contextlib
import ctypes
import json
import os
import shutil
import struct
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from support import MIB, assert_true, run_process, wait_until

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
CLONE_NEWNS = 0x20000
MODE_NORMAL, MODE_FAIL, MODE_HANG = 0, 1, 2
libc = ctypes.CDLL(None, use_errno=True)
original_namespace_descriptor = None

BLOCK_SERVER_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { MODE_NORMAL, MODE_FAIL, MODE_HANG };
struct control { int64_t read_mode, write_mode, is_power_lost, bad_start, bad_end, flush_delay_microseconds, is_loss_total, failed_read_count; };
struct undo_record { struct undo_record *previous; uint64_t offset, length; char bytes[]; };

static char request[(1 << 20) + 8192], payload[1 << 20];
static struct undo_record *last_undo_record;
static int fuse_descriptor, image_descriptor;

static void send_reply(uint64_t unique, int error, void *bytes, size_t length) {
    struct fuse_out_header header = {sizeof header + (error ? 0 : length), -error, unique};
    struct iovec parts[] = {{&header, sizeof header}, {bytes, error ? 0 : length}};
    if (writev(fuse_descriptor, parts, 2) < 0 && errno == ENODEV) exit(0);
}

// Forgets the writes since the last flush. With `is_reverted`, each of their sectors is lost with some probability,
// or with `is_loss_total` for certain.
static void clear_undo_log(int is_reverted, int is_loss_total) {
    while (last_undo_record) {
        struct undo_record *record = last_undo_record;
        int lost_percent = is_loss_total ? 100 : (int[]){0, 5, 50, 100}[rand() % 4];
        for (uint64_t start = 0; is_reverted && start < record->length; start += 512)
            if (rand() % 100 < lost_percent && pwrite(image_descriptor, record->bytes + start, 512, record->offset + start) < 0) abort();
        last_undo_record = record->previous;
        free(record);
    }
}

int main(int argument_count, char **arguments) {
    fuse_descriptor = atoi(arguments[1]);
    image_descriptor = open(arguments[2], O_RDWR);
    volatile struct control *control = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[3], O_RDWR), 0);
    uint64_t image_bytes = lseek(image_descriptor, 0, SEEK_END);
    srand(getpid());
    for (;;) {
        if (read(fuse_descriptor, request, sizeof request) < 0) {
            if (errno == EINTR || errno == ENOENT) continue;
            return 0;
        }
        struct fuse_in_header *header = (void *)request;
        void *body = header + 1;
        volatile int64_t *mode = header->opcode == FUSE_READ ? &control->read_mode : &control->write_mode;
        if (header->opcode == FUSE_READ || header->opcode == FUSE_WRITE || header->opcode == FUSE_FSYNC) {
            while (*mode == MODE_HANG && !control->is_power_lost) usleep(2000);
            if (header->opcode == FUSE_FSYNC) usleep(control->flush_delay_microseconds);
            if (control->is_power_lost) clear_undo_log(1, control->is_loss_total);
            if (*mode == MODE_FAIL || control->is_power_lost) {
                control->failed_read_count += header->opcode == FUSE_READ;
                send_reply(header->unique, EIO, 0, 0);
                continue;
            }
        }
        switch (header->opcode) {
        case FUSE_INIT: {
            struct fuse_init_out reply = {.major = 7, .minor = 31, .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES, .max_write = 1 << 20, .max_pages = 256};
            send_reply(header->unique, 0, &reply, sizeof reply);
            break;
        }
        case FUSE_GETATTR:
        case FUSE_SETATTR: {
            struct fuse_attr_out reply = {.attr_valid = 1 << 20, .attr = {.ino = 1, .size = image_bytes, .mode = S_IFREG | 0600, .nlink = 1}};
            send_reply(header->unique, 0, &reply, sizeof reply);
            break;
        }
        case FUSE_OPEN:
            send_reply(header->unique, 0, &(struct fuse_open_out){.open_flags = FOPEN_DIRECT_IO}, sizeof(struct fuse_open_out));
            break;
        case FUSE_READ: {
            struct fuse_read_in *read_request = body;
            int is_bad = read_request->offset < control->bad_end && read_request->offset + read_request->size > control->bad_start;
            ssize_t length = is_bad ? -1 : pread(image_descriptor, payload, read_request->size, read_request->offset);
            control->failed_read_count += is_bad;
            send_reply(header->unique, length < 0 ? EIO : 0, payload, length);
            break;
        }
        case FUSE_WRITE: {
            struct fuse_write_in *write_request = body;
            struct undo_record *record = malloc(sizeof *record + write_request->size);
            *record = (struct undo_record){last_undo_record, write_request->offset, write_request->size};
            last_undo_record = record;
            int has_failed = pread(image_descriptor, record->bytes, record->length, record->offset) < 0 ||
                             pwrite(image_descriptor, write_request + 1, record->length, record->offset) < 0;
            send_reply(header->unique, has_failed ? EIO : 0, &(struct fuse_write_out){.size = record->length}, sizeof(struct fuse_write_out));
            break;
        }
        case FUSE_FSYNC:
            clear_undo_log(0, 0);
            // Falls through.
        case FUSE_FLUSH:
        case FUSE_RELEASE:
            send_reply(header->unique, 0, 0, 0);
            break;
        case FUSE_STATFS:
            send_reply(header->unique, 0, &(struct fuse_statfs_out){.st = {.bsize = 4096, .frsize = 4096}}, sizeof(struct fuse_statfs_out));
            break;
        case FUSE_FORGET:
        case FUSE_INTERRUPT:
            break;
        default:
            send_reply(header->unique, ENOSYS, 0, 0);
        }
    }
}
"""


def check_system_call(result, name):
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{name} failed")


def enter_mount_namespace():
    """Give this process private mounts. Call it before any thread or server starts."""
    global original_namespace_descriptor
    original_namespace_descriptor = os.open("/proc/self/ns/mnt", os.O_RDONLY)
    check_system_call(libc.unshare(CLONE_NEWNS), "unshare")
    run_process("mount", "--make-rprivate", "/", check=True)


class FaultyDisk:
    """A file system at `mount_point` whose block device has injectable faults."""

    CONTROL_FIELDS = (
        "read_mode",
        "write_mode",
        "is_power_lost",
        "bad_start",
        "bad_end",
        "flush_delay_microseconds",
        "is_loss_total",
        "failed_read_count",
    )

    def __init__(self, name, size_mib=256, file_system="ext4", inode_count=16384):
        self.directory = Path("disks", name).absolute()
        self.mount_point, self.file_system = self.directory / "mount", file_system
        self.mount_point.mkdir(parents=True)
        image_path, self.device_path = self.directory / "image", self.directory / "device"
        self.device_path.touch()
        image_path.touch()
        os.truncate(image_path, size_mib * MIB)
        options = (
            ["-b", "4096", "-m", "0", "-N", inode_count, "-E", "lazy_itable_init=0,lazy_journal_init=0"]
            if file_system == "ext4"
            else []
        )
        run_process(f"mkfs.{file_system}", "-q", *options, image_path, check=True)
        (self.directory / "control").write_bytes(bytes(4096))
        self.control_descriptor = os.open(self.directory / "control", os.O_RDWR)
        program_path = Path("block_server").absolute()
        if not program_path.exists():
            Path("block_server.c").write_text(BLOCK_SERVER_SOURCE)
            run_process("cc", "-O2", "-o", program_path, "block_server.c", check=True)
        descriptor = os.open("/dev/fuse", os.O_RDWR)
        mount_options = f"fd={descriptor},rootmode=100600,user_id=0,group_id=0,allow_other".encode()
        check_system_call(libc.mount(b"disk", bytes(self.device_path), b"fuse", 0, mount_options), "mount")
        # Outside the namespace, its exit never waits for an unmount that needs it.
        self.process = subprocess.Popen(
            [program_path, str(descriptor), image_path, self.directory / "control"],
            pass_fds=[descriptor],
            preexec_fn=lambda: libc.setns(original_namespace_descriptor, CLONE_NEWNS),
        )
        os.close(descriptor)
        self.mount_file_system()

    def mount_file_system(self):
        run_process("mount", "-t", self.file_system, "-o", "loop", self.device_path, self.mount_point, check=True)

    def unmount_file_system(self):
        return wait_until(lambda: run_process("umount", self.mount_point).returncode == 0, timeout_seconds=20)

    def set_faults(self, **values):
        for name, value in values.items():
            os.pwrite(self.control_descriptor, struct.pack("q", value), 8 * self.CONTROL_FIELDS.index(name))

    def clear_faults(self):
        self.set_faults(**dict.fromkeys(self.CONTROL_FIELDS[:-1], 0))

    def count_failed_reads(self):
        return struct.unpack(
            "q", os.pread(self.control_descriptor, 8, 8 * self.CONTROL_FIELDS.index("failed_read_count"))
        )[0]


def get_configuration_path(pool, index):
    return pool.directory / f"server-{index}" / "server.toml"


def read_configuration(pool, index):
    return tomllib.loads(get_configuration_path(pool, index).read_text())


def update_configuration(pool, index, **settings):
    settings = read_configuration(pool, index) | settings
    lines = [f"{name} = {json.dumps(value, default=str)}\n" for name, value in settings.items()]
    get_configuration_path(pool, index).write_text("".join(lines))


def get_target_directory(pool, index, target_index=0):
    return pool.directory / f"server-{index}" / read_configuration(pool, index)["directories"][target_index]


def move_target(pool, index, target_index, mount_point):
    """Move one data directory of a stopped server below `mount_point`, and return its new path."""
    old_directory, new_directory = get_target_directory(pool, index, target_index), mount_point / "epochstore"
    shutil.copytree(old_directory, new_directory)
    shutil.rmtree(old_directory)
    run_process("sync", "-f", new_directory, check=True)
    directories = read_configuration(pool, index)["directories"]
    directories[target_index] = new_directory
    update_configuration(pool, index, directories=directories)
    return new_directory


def fill_file_system(mount_point):
    """Allocate all free blocks, as another process would, and return the path of that file."""
    path = mount_point / "other_process"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    chunk_bytes = 64 * MIB
    while chunk_bytes >= 4096:
        try:
            os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, chunk_bytes)
        except OSError:
            chunk_bytes //= 2
    os.close(descriptor)
    return path


def read_server_log(pool, index):
    return (pool.directory / f"server-{index}" / "log").read_text(errors="replace")


@contextlib.contextmanager
def measure_duration(durations):
    start_time = time.monotonic()
    try:
        yield
    finally:
        durations.append(time.monotonic() - start_time)


def describe_targets(status, index):
    """Describe the stored MiB and the log level of each data directory of one server."""
    devices = status["servers"][index]["devices"]
    return ", ".join(
        f"{device['storage']['stored_bytes'] // MIB} MiB ({device['storage']['log_level']})" for device in devices
    )


def run_wait(pool, timeout_seconds, *arguments):
    """Return whether `epochstore wait` succeeds within the timeout."""
    try:
        return pool.run_command("wait", *arguments, check=False, timeout=timeout_seconds).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def assert_down_and_rebuilt(pool, index, summary):
    """Require that the server `index` is marked down, which also follows its exit, and that the others take over its data."""
    is_down = wait_until(lambda: index in pool.get_status()["down_servers"], timeout_seconds=20)
    assert_true(is_down, f"server {index} is not marked down: {summary}")
    assert_true(run_wait(pool, 30), f"server {index} is marked down, but rebuild does not finish: {summary}")


def enter_limited_network():
    """Start this case again in its own network namespace, whose loopback has 4 Gbit/s. Servers skip grants on a faster link."""
    if "CASE_HAS_NETWORK_NAMESPACE" not in os.environ:
        os.environ["CASE_HAS_NETWORK_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run("ip link set lo up".split(), check=True)
    subprocess.run("tc qdisc add dev lo root tbf rate 4gbit burst 2mb latency 50ms".split(), check=True)
