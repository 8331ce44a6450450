// The assertions of the C tests.

#include <epochstore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(condition)                                                                          \
    do {                                                                                          \
        if (!(condition)) {                                                                       \
            fprintf(stderr, "%s:%d: %s is false; last message: %s\n", __FILE__, __LINE__, #condition, \
                    epochstore_get_error_message());                                              \
            exit(1);                                                                              \
        }                                                                                         \
    } while (0)

#define CHECK_OK(call) CHECK((call) == EPOCHSTORE_OK)
#define CHECK_ERROR(call, code, text) \
    CHECK((call) == EPOCHSTORE_ERROR_##code && strstr(epochstore_get_error_message(), text))
#define INDEXES(...) ((const int64_t[]){__VA_ARGS__})

// Returns a hash of `index`. Such values do not compress, so they fill buffers and take time to send.
static inline uint64_t hash_index(uint64_t index) {
    uint64_t hash = (index + 1) * 0x9e3779b97f4a7c15u;
    hash = (hash ^ (hash >> 32)) * 0xbf58476d1ce4e5b9u;
    return hash ^ (hash >> 32);
}
