#include "interpose.h"

#include <dlfcn.h>
#include <stdlib.h>

#include "errors.h"

// RTLD_NEXT does not search the dependencies of a module that was loaded with RTLD_LOCAL, as Python's are.
static void *find_in_dependencies(const char *name, const void *caller) {
    Dl_info module;
    void *library = dladdr(caller, &module) ? dlopen(module.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    // The library stays open, because the address is cached.
    return library ? dlsym(library, name) : NULL;
}

void *find_next_symbol(const char *name, const void *caller, void *_Atomic *cache) {
    void *address = atomic_load_explicit(cache, memory_order_relaxed);
    if (address) return address;
    address = dlsym(RTLD_NEXT, name);
    if (!address) address = find_in_dependencies(name, caller);
    if (!address) {
        report_error(MPI_ERR_INTERN, "no shared library of this process defines %s", name);
        abort();
    }
    return *cache = address;
}
