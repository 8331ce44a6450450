// Decides when queued writes are committed, so that they take effect in the order that the program can observe.
#pragma once

#include <pthread.h>

#include "file.h"

// Locks the error-checking `mutex`. It ends the process if this is a signal handler that has interrupted the holder.
void lock_or_exit(pthread_mutex_t *mutex);

// Starts and ends the ordering of `file` with this process's other handles.
void track_handle(pool_file *file);
void untrack_handle(pool_file *file);

// Records that a write call of the given `kind` has succeeded, and that its bytes may still be queued.
void mark_queued_writes(pool_file *file, queue_state kind);

// Records that a write whose call has succeeded is lost. That is reported like a failed commit.
void mark_failed_write(pool_file *file, int error);

// Commits the writes that this process has queued through other handles of the same file. Every access calls it first.
int commit_other_handles(pool_file *file);

// Returns whether this process has a writable handle of the file, in which case its peers may write at any time.
bool has_writable_handle(pool_file *file);

// Commits this process's writes to the file, and drops the handle's cache.
int sync_rank(pool_file *file);

// Records that a write, sync or close of `file` returns an error, so that its failed writes no longer abort the job.
void mark_failure_reported(pool_file *file);

// Collective. Afterwards every rank reads what any rank wrote before, to any file. Otherwise it fails on every rank.
int sync_all_ranks(pool_file *file);

// Collective. Commits the earlier writes of all ranks that a collective write of this rank's `range` must follow.
int order_collective_write(pool_file *file, byte_range range);

// Commits the queued writes of all files. A failure aborts the job: the calling MPI function cannot return a file's
// error, and the other ranks would read old bytes.
void commit_queued_writes(void);

// Returns whether the file `inode_number`, or with 0 any file, may have queued writes. It takes no lock.
bool has_queued_writes(uint64_t inode_number);
