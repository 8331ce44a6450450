// The FUSE server of one file, which backs the loop device of a FaultyDisk in block_devices.py.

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
    srand(atoi(arguments[4]) ?: getpid());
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
