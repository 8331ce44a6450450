#include "interpose.h"

#include <dlfcn.h>
#include <limits.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>

#include "errors.h"

// Returns the definition of `name` in the loaded module `path` or its dependencies, unless it is this library's.
static void *find_in_module(const char *name, const char *path) {
    void *library = dlopen(path, RTLD_LAZY | RTLD_NOLOAD), *address = library ? dlsym(library, name) : NULL;
    Dl_info module, own_module;
    // The library stays open, because the address is cached.
    if (address && dladdr(address, &module) && dladdr(find_in_module, &own_module) &&
        module.dli_fbase != own_module.dli_fbase) {
        return address;
    }
    if (library) dlclose(library);
    return NULL;
}

typedef struct {
    int skip_count;
    char path[PATH_MAX];
} module_query;

// dlopen() within this callback could deadlock.
static int copy_module_path(struct dl_phdr_info *module, size_t size, void *context) {
    (void)size;
    module_query *query = context;
    snprintf(query->path, sizeof query->path, "%s", module->dlpi_name);
    return query->skip_count-- == 0;
}

// RTLD_NEXT does not search the dependencies of a module that was loaded with RTLD_LOCAL, as Python's are.
static void *find_in_dependencies(const char *name, const void *caller) {
    Dl_info module;
    void *address = dladdr(caller, &module) ? find_in_module(name, module.dli_fname) : NULL;
    // `caller` is not in that module after a tail call, or a call from this library.
    for (int index = 0; !address; index++) {
        module_query query = {.skip_count = index};
        if (!dl_iterate_phdr(copy_module_path, &query)) break;
        address = find_in_module(name, query.path);
    }
    return address;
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
