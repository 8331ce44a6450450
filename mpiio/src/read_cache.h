// Expires the cached bytes of read-only handles after each call from which a rank can learn of another's write.
#pragma once

#include <stdbool.h>

struct pool_file;

// The argument is that of a cleanup function, and unused.
void count_ordering_call(char *scope);

// A rank learns at the end of a call, and its other threads may fill a cache until then.
#define EXPIRE_CACHES_ON_RETURN() __attribute__((cleanup(count_ordering_call), unused)) char ordering_scope = 0

// Expires an outdated cache. Returns whether the next read may use the cache.
bool prepare_cached_read(struct pool_file *file);
