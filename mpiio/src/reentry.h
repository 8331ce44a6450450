// Detects a signal handler that has interrupted this library on the same thread.
#pragma once

#include <signal.h>

// The count of this thread's unfinished calls that may hold a lock. Its access never allocates.
extern _Thread_local volatile sig_atomic_t call_depth __attribute__((tls_model("initial-exec")));

static inline void restore_call_depth(const int *depth) {
    call_depth = *depth;
}

// Counts the rest of the enclosing block in `call_depth`.
#define ENTER_CALL() __attribute__((cleanup(restore_call_depth))) const int outer_call_depth = call_depth++

#define EVALUATE_IN_CALL(expression) \
    ({                               \
        ENTER_CALL();                \
        expression;                  \
    })
