// The C interface of epochstore: checkpoints of named, typed variables. docs/use/c-and-fortran.md is the manual.
// Generated from crates/ffi/src. To update it, run: UPDATE_HEADER=1 cargo test -p epochstore-ffi
//
// - A function returns EPOCHSTORE_OK or an error code, and epochstore_get_error_message() has the details.
// - Every function may be called from any thread. None is collective.
// - Texts are NUL-terminated UTF-8. Arrays are row-major, with the slowest dimension first, and indexes start at 0.
// - A pointer is NULL or valid for the length that the other arguments state. NULL is an error unless it is documented.
// - Handles are never reused. After fork(), every call in the child fails if the parent had opened a run.

#ifndef EPOCHSTORE_H
#define EPOCHSTORE_H

#include <stddef.h>
#include <stdint.h>

// The data types. Also "S<n>" (n bytes) and "U<n>" (n UTF-32 code points), such as "S8".
#define EPOCHSTORE_BOOL "bool"
#define EPOCHSTORE_INT8 "int8"
#define EPOCHSTORE_INT16 "int16"
#define EPOCHSTORE_INT32 "int32"
#define EPOCHSTORE_INT64 "int64"
#define EPOCHSTORE_UINT8 "uint8"
#define EPOCHSTORE_UINT16 "uint16"
#define EPOCHSTORE_UINT32 "uint32"
#define EPOCHSTORE_UINT64 "uint64"
#define EPOCHSTORE_FLOAT16 "float16"
#define EPOCHSTORE_FLOAT32 "float32"
#define EPOCHSTORE_FLOAT64 "float64"
#define EPOCHSTORE_COMPLEX64 "complex64"
#define EPOCHSTORE_COMPLEX128 "complex128"
#define EPOCHSTORE_STRING "string"

// Success. The values of the codes never change.
#define EPOCHSTORE_OK 0

// An argument or a handle is wrong. Nothing was changed.
#define EPOCHSTORE_ERROR_INVALID_ARGUMENT 1

// The run, checkpoint, variable or attribute does not exist.
#define EPOCHSTORE_ERROR_NOT_FOUND 2

// A different definition or attribute of that name exists.
#define EPOCHSTORE_ERROR_ALREADY_EXISTS 3

// The credential is wrong, expired, revoked or insufficient.
#define EPOCHSTORE_ERROR_PERMISSION_DENIED 4

// The pool is full. Delete checkpoints or extend it.
#define EPOCHSTORE_ERROR_NO_SPACE 5

// The pool cannot serve the call now. Retry later.
#define EPOCHSTORE_ERROR_UNAVAILABLE 6

// More servers are down than the redundancy allows.
#define EPOCHSTORE_ERROR_DATA_UNREADABLE 7

// The call took effect once or not at all. List the checkpoints to find out.
#define EPOCHSTORE_ERROR_OUTCOME_UNKNOWN 8

// The checkpoint was deleted, and no open handle protected it.
#define EPOCHSTORE_ERROR_RECLAIMED 9

// The commit was refused, for example because a rank has not flushed.
#define EPOCHSTORE_ERROR_INCOMPLETE 10

// The attempt has ended, or a newer job has taken the run over. Stop writing.
#define EPOCHSTORE_ERROR_FENCED 11

// Bytes failed verification or cannot be decoded.
#define EPOCHSTORE_ERROR_CORRUPT 12

// A local file or resource failed.
#define EPOCHSTORE_ERROR_IO 13

// The process was forked from one that had opened a run.
#define EPOCHSTORE_ERROR_FORKED 14

// The library has a bug.
#define EPOCHSTORE_ERROR_INTERNAL 15

// The library and the servers have different wire formats. Install the same release on both.
#define EPOCHSTORE_ERROR_VERSION_MISMATCH 16

// A flag of epochstore_open_run(): create the run's container, with the default redundancy, if it does not exist.
#define EPOCHSTORE_CREATE 1

// Selects the complete checkpoint that began last.
#define EPOCHSTORE_LATEST 0

// Selects the latest complete checkpoint whose step is `value`.
#define EPOCHSTORE_BY_STEP 1

// Selects the complete checkpoint whose id is `value`.
#define EPOCHSTORE_BY_ID 2

// As the base of an attempt, selects no checkpoint, so that the run starts again. `value` must be 0.
#define EPOCHSTORE_NO_BASE 3

// A buffer of this size holds any exported handle.
#define EPOCHSTORE_EXPORT_BYTES_MAX 2048

// The commit was still pending at the end of a wait, and continues.
#define EPOCHSTORE_ERROR_TIMED_OUT 17

// A flag of epochstore_begin_checkpoint_with_flags(): every rank defines the variables that it puts, and repeats their
// `_FillValue`. No define then waits for a write. The environment variable EPOCHSTORE_ALL_RANKS_DEFINE=1 also sets it.
#define EPOCHSTORE_ALL_RANKS_DEFINE 1

// A flag of puts: the library need not copy the buffer, which must stay allocated and unchanged until the next
// epochstore_flush(), epochstore_commit(), epochstore_abort() or epochstore_close() of the checkpoint has returned,
// with or without an error.
#define EPOCHSTORE_ZERO_COPY 2

// An open run, a decomposition, or a checkpoint that is open for writing or for reading. A valid handle is above 0.
typedef int64_t epochstore_handle;

// The resources of a run. Zero-initialize it: a field that is 0 has its default.
typedef struct epochstore_options {
    // Upper bound of the copies that the puts through one checkpoint handle hold. At least 8 MiB; by default 256 MiB.
    int64_t put_buffer_bytes;
    // Upper bound of the bytes that one checkpoint handle reads ahead, or has in flight for non-blocking gets. By
    // default 64 MiB.
    int64_t get_buffer_bytes;
    // The count of background threads; by default 1.
    int64_t thread_count;
} epochstore_options;

// A complete checkpoint or an incomplete attempt.
typedef struct epochstore_checkpoint_entry {
    // Unique in the run.
    int64_t id;
    // The step, which may repeat after a restart.
    int64_t step;
    // 0 for an attempt that is in progress or was abandoned.
    int is_complete;
    // Whether retention keeps it regardless of its age.
    int is_pinned;
} epochstore_checkpoint_entry;

// Chooses a complete checkpoint. A NULL selector chooses the latest.
typedef struct epochstore_selector {
    // EPOCHSTORE_LATEST, EPOCHSTORE_BY_STEP, EPOCHSTORE_BY_ID or EPOCHSTORE_NO_BASE.
    int kind;
    // The step or the id.
    int64_t value;
} epochstore_selector;

// The definition of a variable. Zero-initialize it: only the first four fields are required.
typedef struct epochstore_variable {
    // 1 to 512 bytes.
    const char *name;
    // Such as EPOCHSTORE_FLOAT64.
    const char *data_type;
    // 0, for a scalar, to 8.
    int dimension_count;
    // The length of each dimension, which may be 0.
    const int64_t *shape;
    // One name per dimension, or NULL.
    const char *const *dimension_names;
    // The element that unwritten regions read as, or a text for EPOCHSTORE_STRING. NULL stands for zeros.
    const void *fill_value;
    // Whether unwritten regions keep the values of the checkpoint that the attempt continues from.
    int is_incremental;
    // The length of each dimension of a chunk, or NULL for the default.
    const int64_t *chunk_shape;
} epochstore_variable;

// A list of boxes of a variable. The buffer is the concatenation of their row-major elements.
typedef struct epochstore_extents {
    // The variable's dimension count.
    int dimension_count;
    // The count of boxes.
    size_t extent_count;
    // The first index of each box, as an array `[extent_count][dimension_count]`.
    const int64_t *starts;
    // The size of each box, in the same form, or NULL if every box is one element.
    const int64_t *counts;
} epochstore_extents;

// A hyperslab of a variable, and its position in a buffer. Zero-initialize it: only the first three fields are
// required. A NULL selection stands for the whole variable.
typedef struct epochstore_selection {
    // The variable's dimension count, and the length of the arrays below.
    int dimension_count;
    // The first index in each dimension.
    const int64_t *start;
    // The count of indexes in each dimension. With a zero, nothing is transferred.
    const int64_t *count;
    // The distance between indexes, or NULL for 1.
    const int64_t *step;
    // The shape of the buffer, halo cells included, or NULL if it holds exactly the selected elements.
    const int64_t *memory_shape;
    // With `memory_shape`, the index in the buffer of the first selected element.
    const int64_t *memory_start;
} epochstore_selection;

// A message of an exchange.
typedef struct epochstore_message {
    // The receiver.
    int rank;
    // NULL if there is no message.
    void *bytes;
    // The count of bytes.
    size_t length;
} epochstore_message;

// A named scalar or array that describes a checkpoint or a variable.
typedef struct epochstore_attribute {
    // The variable's name, or NULL for the checkpoint.
    const char *variable;
    // 1 to 512 bytes.
    const char *name;
    // Such as EPOCHSTORE_FLOAT64.
    const char *data_type;
    // The row-major elements. For EPOCHSTORE_STRING, a scalar is one text, and a list is an array of `const char *`.
    // Stored texts that contain NUL are read as "S<n>", padded with NUL to the longest.
    const void *values;
    // 0, for a scalar, to 8. At most 1 for EPOCHSTORE_STRING.
    int dimension_count;
    // The length of each dimension.
    const int64_t *shape;
} epochstore_attribute;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Returns the message of this thread's last failed call. It is never NULL, and valid until the thread's next failure.
const char *epochstore_get_error_message(void);

// Sets this thread's message and returns `code`, so that a layer above can report another rank's or its own failure.
int epochstore_set_error(int code, const char *message);

// Closes any handle, also if it returns an error. Closing 0 or less does nothing, and a run may be closed before
// its checkpoints. An attached attempt is flushed. An attempt that this process began is aborted, unless its commit has
// started: then this waits for the commit and returns its result. Closing a run waits for its background commits, and
// returns a failure that no other call has returned. Closing a reader includes epochstore_wait_for_gets().
int epochstore_close(epochstore_handle handle);

// Creates the container `name` for a run or a file system, with `redundancy`: "K+2" (K up to 16), "K+3" (K up to 15), "3x"
// or "4x". Any number of ranks may call it. It fails with EPOCHSTORE_ERROR_ALREADY_EXISTS only if the container exists
// with another redundancy. A NULL `pool_file` stands for the environment variable EPOCHSTORE_POOL.
int epochstore_create_container(const char *pool_file,
                                const char *name,
                                const char *redundancy);

// Opens the run in the container `name`. Open runs and file systems with equal pool files and options share one
// connection and its background threads. A NULL `pool_file` stands for the environment variable EPOCHSTORE_POOL.
// `flags` is 0 or EPOCHSTORE_CREATE.
int epochstore_open_run(const char *pool_file, const char *name, int flags, epochstore_handle *run);

// Like epochstore_open_run(). NULL `options` stand for the defaults.
int epochstore_open_run_with_options(const char *pool_file,
                                     const char *name,
                                     int flags,
                                     const struct epochstore_options *options,
                                     epochstore_handle *run);

// Lists checkpoints and attempts in the order in which they began. Stores their total in `count`, and the first
// `capacity` of them in `entries`, which may be NULL if `capacity` is 0.
int epochstore_list_checkpoints(epochstore_handle run,
                                struct epochstore_checkpoint_entry *entries,
                                size_t capacity,
                                size_t *count);

// Deletes a checkpoint once `keep_count` newer ones have at least its step, unless it is pinned or has open readers.
// This applies now and after each commit. 0, the default, keeps all.
int epochstore_set_retention(epochstore_handle run, int keep_count);

// Exempts a checkpoint from retention, or ends the exemption if `is_pinned` is 0.
int epochstore_set_pinned(epochstore_handle run, const struct epochstore_selector *selector, int is_pinned);

// Deletes a checkpoint that is not pinned. Its open readers keep working. `selector` must not be NULL. With
// EPOCHSTORE_BY_ID, it may also select an incomplete attempt.
int epochstore_delete_checkpoint(epochstore_handle run, const struct epochstore_selector *selector);

// Begins an attempt to write the checkpoint of `step`. Call it in one process, and attach the others. The first call
// on a run takes it over from earlier jobs. Incremental variables continue from `base`, or if that is NULL from the
// job's position: the checkpoint that it last opened, committed or began from, and at first the run's latest.
int epochstore_begin_checkpoint(epochstore_handle run,
                                int64_t step,
                                const struct epochstore_selector *base,
                                epochstore_handle *checkpoint);

// Like epochstore_begin_checkpoint(). `flags` is 0 or EPOCHSTORE_ALL_RANKS_DEFINE.
int epochstore_begin_checkpoint_with_flags(epochstore_handle run,
                                           int64_t step,
                                           const struct epochstore_selector *base,
                                           int flags,
                                           epochstore_handle *checkpoint);

// Makes the commit fail unless at least `writer_count` handles, this one included, have closed, also those
// without any put. The process that began the checkpoint calls it once, before epochstore_export_checkpoint().
int epochstore_set_writer_count(epochstore_handle checkpoint, int64_t writer_count);

// Opens a complete checkpoint for reading, and keeps it from retention until it is closed. Returns
// EPOCHSTORE_ERROR_NOT_FOUND if there is none.
int epochstore_open_checkpoint(epochstore_handle run,
                               const struct epochstore_selector *selector,
                               epochstore_handle *checkpoint);

// Returns the step of a checkpoint that is open for writing or for reading.
int epochstore_get_step(epochstore_handle checkpoint, int64_t *step);

// Stores in `buffer` what another process needs for epochstore_attach_checkpoint(), and its size in `length`. The
// bytes contain no secret. Without epochstore_set_writer_count(), an exported attempt must write every element of its
// variables, and every variable of the latest checkpoint.
int epochstore_export_checkpoint(epochstore_handle checkpoint, void *buffer, size_t capacity, size_t *length);

// Joins a checkpoint that another process exported, without any request to the pool. An attached reader is safe from
// retention while the exporting process keeps the checkpoint open.
int epochstore_attach_checkpoint(epochstore_handle run,
                                 const void *buffer,
                                 size_t length,
                                 epochstore_handle *checkpoint);

// Returns when every earlier put through this handle is durable, or with the first failure.
int epochstore_flush(epochstore_handle checkpoint);

// Flushes, then makes the checkpoint complete, atomically over all processes and variables. Only the process that
// began it can commit, after all others have closed their handles. A repeated call returns the same result.
int epochstore_commit(epochstore_handle checkpoint);

// Starts epochstore_commit() in the background. Call that or epochstore_close() later for the result. The next
// checkpoint may begin meanwhile, and a normal exit waits for the commit. A failure that neither call has returned is
// returned by the next call on the run, or else printed on stderr at exit, where the status 0 becomes 1.
int epochstore_start_commit(epochstore_handle checkpoint);

// Ends this writer's part of a commit that completes in the background, once all writers of
// epochstore_set_writer_count() have called this or closed their handles. It waits for nothing. `status` is the result
// of this writer's defines and puts: any error fails the commit, with this thread's last message. A repetition with an
// error is refused on an attached handle, and otherwise fails a commit that still lacks a writer.
//
// A missing writer leaves the commit pending, and the job's next beginning waits while it is. On an attached handle,
// epochstore_flush(), epochstore_close() and the exit wait only for that handle's data.
int epochstore_start_shared_commit(epochstore_handle checkpoint, int status);

// Returns the first failure of this handle's puts or background close so far. It waits for nothing, and sends no request.
int epochstore_check_failure(epochstore_handle checkpoint);

// Stores in `id` that of the oldest attempt that this process began on `run` and whose shared commit still lacks a writer
// after `timeout_seconds`, or 0. The next beginning waits for that attempt, so the MPI helper first passes on its failures.
int epochstore_find_pending_commit(epochstore_handle run,
                                   double timeout_seconds,
                                   uint64_t *id);

// Stores in `id` that of the attempt `checkpoint`.
int epochstore_get_attempt_id(epochstore_handle checkpoint, uint64_t *id);

// Stores in `checkpoint` this process's oldest open handle of the attempt `id`, or 0. Returns the failure of the close of
// another one, if there was any.
int epochstore_find_attempt(uint64_t id,
                            epochstore_handle *checkpoint);

// Stores in `is_done` whether the commit that this handle has started has ended, and then returns its result, which
// is the same for all writers. It waits for nothing.
int epochstore_test_commit(epochstore_handle checkpoint, int *is_done);

// Returns the result of the commit that this handle has started, or EPOCHSTORE_ERROR_TIMED_OUT if it is still pending
// after `timeout_seconds`. That aborts nothing. A negative value sets no timeout.
int epochstore_wait_for_commit(epochstore_handle checkpoint, double timeout_seconds);

// Ends an attempt that this process began. It stays listed as incomplete, and its data is reclaimed. It does nothing
// after a successful commit. On an attached handle, it makes the commit fail.
int epochstore_abort(epochstore_handle checkpoint);

// Defines a variable in an attempt. Any process may repeat an identical definition, or put without repeating it.
int epochstore_define(epochstore_handle checkpoint, const struct epochstore_variable *variable);

// Like epochstore_define(), for `count` variables. If one is refused, none is defined.
int epochstore_define_variables(epochstore_handle checkpoint, const struct epochstore_variable *list, size_t count);

// Like epochstore_define_variables(). `compression` is "auto", "none" or "max", or NULL for the container's setting.
// It is part of each definition.
int epochstore_define_with_compression(epochstore_handle checkpoint,
                                       const struct epochstore_variable *list,
                                       size_t count,
                                       const char *compression);

// Lists the variables of a complete checkpoint in the order of their definition. The list is valid until the
// checkpoint is closed.
int epochstore_list_variables(epochstore_handle checkpoint, const struct epochstore_variable **list, size_t *count);

// Finds the definition of a variable of a complete checkpoint. Its pointers are valid until the checkpoint is closed.
int epochstore_find_variable(epochstore_handle checkpoint, const char *name, struct epochstore_variable *variable);

// Counts the elements of a variable of a complete checkpoint that no process wrote, from metadata alone.
int epochstore_check_coverage(epochstore_handle checkpoint, const char *name, int64_t *unwritten_count);

// Checks, sorts and copies `extents` once, for the puts and gets of all variables of `shape` in any checkpoint.
// `shape` has the `dimension_count` of `extents`. epochstore_close() releases the result, also while gets use it.
int epochstore_create_decomposition(epochstore_handle run,
                                    const int64_t *shape,
                                    const struct epochstore_extents *extents,
                                    epochstore_handle *decomposition);

// Copies the selected elements from `buffer` and queues them for writing. `data_type` must be the variable's, and
// `buffer_bytes` the size of the whole buffer. `flags` is 0 or EPOCHSTORE_ZERO_COPY. Every later put, flush and commit
// reports a failure of this call or its write, unless an argument was refused.
int epochstore_put(epochstore_handle checkpoint,
                   const char *name,
                   const struct epochstore_selection *selection,
                   const char *data_type,
                   const void *buffer,
                   size_t buffer_bytes,
                   int flags);

// Like epochstore_put(), for any number of boxes. Where they overlap, the later one wins.
int epochstore_put_extents(epochstore_handle checkpoint,
                           const char *name,
                           const struct epochstore_extents *extents,
                           const char *data_type,
                           const void *buffer,
                           size_t buffer_bytes,
                           int flags);

// Like epochstore_put_extents(), for the result of epochstore_create_decomposition().
int epochstore_put_decomposed(epochstore_handle checkpoint,
                              const char *name,
                              epochstore_handle decomposition,
                              const char *data_type,
                              const void *buffer,
                              size_t buffer_bytes,
                              int flags);

// Puts `text_count` texts, in row-major order, into a variable of type EPOCHSTORE_STRING.
int epochstore_put_strings(epochstore_handle checkpoint,
                           const char *name,
                           const struct epochstore_selection *selection,
                           const char *const *texts,
                           size_t text_count);

// Reads the selected elements of a complete checkpoint into `buffer`. Unwritten elements get the fill value, and halo
// cells stay as they are. `data_type` must be the variable's, and `buffer_bytes` the size of the whole buffer.
int epochstore_get(epochstore_handle checkpoint,
                   const char *name,
                   const struct epochstore_selection *selection,
                   const char *data_type,
                   void *buffer,
                   size_t buffer_bytes);

// Like epochstore_get(), for any number of boxes.
int epochstore_get_extents(epochstore_handle checkpoint,
                           const char *name,
                           const struct epochstore_extents *extents,
                           const char *data_type,
                           void *buffer,
                           size_t buffer_bytes);

// Like epochstore_get_extents(), for the result of epochstore_create_decomposition().
int epochstore_get_decomposed(epochstore_handle checkpoint,
                              const char *name,
                              epochstore_handle decomposition,
                              const char *data_type,
                              void *buffer,
                              size_t buffer_bytes);

// Starts epochstore_get() in the background. If this call succeeds, `buffer` must stay allocated, and nothing else may
// access its selected elements, until the next epochstore_wait_for_gets() or epochstore_close() of the checkpoint has
// returned, with or without an error. The other arguments are copied.
int epochstore_start_get(epochstore_handle checkpoint,
                         const char *name,
                         const struct epochstore_selection *selection,
                         const char *data_type,
                         void *buffer,
                         size_t buffer_bytes);

// Like epochstore_start_get(), for the result of epochstore_create_decomposition().
int epochstore_start_get_decomposed(epochstore_handle checkpoint,
                                    const char *name,
                                    epochstore_handle decomposition,
                                    const char *data_type,
                                    void *buffer,
                                    size_t buffer_bytes);

// Returns when every get that was started through this handle has ended. After a failure, also of a start whose
// arguments were valid, their selected elements are undefined, and every later start, wait and close of the handle returns
// that failure. Blocking gets still work.
int epochstore_wait_for_gets(epochstore_handle checkpoint);

// Reads texts in row-major order. `*texts` gets one pointer per selected element, followed by NULL. Release the
// pointers and the texts together with one free(*texts). A stored text that contains NUL is an error.
int epochstore_get_strings(epochstore_handle checkpoint,
                           const char *name,
                           const struct epochstore_selection *selection,
                           char ***texts);

// Makes the gets that are started from now on wait for epochstore_begin_exchange(). epochstore_wait_for_gets() and
// epochstore_close() run them independently instead. MPI programs call epochstore_mpi_begin_gets().
int epochstore_defer_gets(epochstore_handle checkpoint);

// Plans the deferred gets, as `rank` of `rank_count` ranks that exchange their parts. epochstore_mpi_wait_for_gets()
// does this and the following over MPI.
//
// In each phase, a rank takes and sends messages until it has finished, and receives those of the others meanwhile.
// Once all messages have been received, all ranks advance. After the last phase, or a failure on any rank, each calls
// epochstore_wait_for_gets(), which fails if the exchange is unfinished.
int epochstore_begin_exchange(epochstore_handle checkpoint, int rank, int rank_count);

// Stores this rank's next message of the phase, if one is ready within `timeout_seconds`, and in `is_finished` whether
// it has no further one. Release the message with epochstore_free_message().
int epochstore_take_message(epochstore_handle checkpoint,
                            double timeout_seconds,
                            struct epochstore_message *message,
                            int *is_finished);

// Releases the bytes of a message from epochstore_take_message(), and sets them to NULL.
void epochstore_free_message(struct epochstore_message *message);

// Handles the `length` bytes of a message that the rank `sender` has taken in this phase.
int epochstore_receive_message(epochstore_handle checkpoint, int sender, const void *bytes, size_t length);

// Ends a phase whose messages all ranks have received, and stores in `is_last` whether the exchange is finished.
int epochstore_advance_exchange(epochstore_handle checkpoint, int *is_last);

// Sets `count` attributes of an attempt. Any process may repeat an identical value.
int epochstore_set_attributes(epochstore_handle checkpoint, const struct epochstore_attribute *list, size_t count);

// Lists the attributes of a complete checkpoint and all its variables, in the order in which they were set. The list
// is valid until the checkpoint is closed.
int epochstore_list_attributes(epochstore_handle checkpoint, const struct epochstore_attribute **list, size_t *count);

// Like `epochstore_list_attributes`, for only those of `variable`, or of the checkpoint if that is NULL.
int epochstore_select_attributes(epochstore_handle checkpoint,
                                 const char *variable,
                                 const struct epochstore_attribute **list,
                                 size_t *count);

// Finds an attribute of `variable`, or of the checkpoint if that is NULL. Its pointers are valid until the checkpoint
// is closed.
int epochstore_find_attribute(epochstore_handle checkpoint,
                              const char *variable,
                              const char *name,
                              struct epochstore_attribute *attribute);

// Returns `status`, the result of a put, a declaration or the start of a get in a layer above. Unless it is a success or a
// refused argument, it becomes the failure of the handle's commit or started gets, with this thread's last message.
int epochstore_record_failure(epochstore_handle checkpoint,
                              int status);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* EPOCHSTORE_H */
