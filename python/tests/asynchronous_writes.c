// One write through AIO or io_uring, for test_mount.py. Each function returns the byte count or a negated error number.

#include <errno.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int write_with_aio(int descriptor, const char *data, int length, int offset, int flags) {
    aio_context_t context = 0;
    if (syscall(SYS_io_setup, 1, &context) < 0) return -ENOSYS;
    struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITE,
                           .aio_fildes = descriptor,
                           .aio_buf = (uintptr_t)data,
                           .aio_nbytes = length,
                           .aio_offset = offset,
                           .aio_rw_flags = flags};
    struct io_event event = {.res = -EPROTO};
    if (syscall(SYS_io_submit, context, 1L, &(struct iocb *){&request}) == 1) {
        syscall(SYS_io_getevents, context, 1L, 1L, &event, NULL);
    }
    syscall(SYS_io_destroy, context);
    return event.res;
}

int write_with_io_uring(int descriptor, const char *data, int length, int offset, int flags) {
    enum { RING_BYTES = 4096, PROTECTION = PROT_READ | PROT_WRITE };
    struct io_uring_params layout = {0};
    int ring = syscall(SYS_io_uring_setup, 1, &layout);
    if (ring < 0) return -ENOSYS;
    char *queues = mmap(NULL, RING_BYTES, PROTECTION, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *request = mmap(NULL, sizeof *request, PROTECTION, MAP_SHARED, ring, IORING_OFF_SQES);
    *request = (struct io_uring_sqe){
        .opcode = IORING_OP_WRITE, .fd = descriptor, .addr = (uintptr_t)data, .len = length, .off = offset};
    request->rw_flags = flags;
    *(unsigned *)(queues + layout.sq_off.tail) = 1;
    int result = syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0L) == 1
                     ? ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))->res
                     : -EPROTO;
    munmap(request, sizeof *request);
    munmap(queues, RING_BYTES);
    close(ring);
    return result;
}
