"""A rank's host name lookups must not grow with the count of servers that it uses.

Each process resolves every such server, each on a new thread. At 126 servers per writer, 40,000 ranks make 5 million
lookups in their first checkpoint.
Promises: the main job. Kind: work of ranks times servers on a site's name service. CASE_CONTROL=1 uses IP addresses.
"""

import os

from environment_support import compile_rank
from harness.compilers import compile_program
from harness.host_names import set_host_addresses, start_named_servers
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, assert_true, run_case, run_process

LOOKUP_COUNT_MAX = 8
RESOLVER_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    dprintf(1, "%s\n", host);
    return ((__typeof__(getaddrinfo) *)dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}
"""


def check_behaviour(pool):
    if IS_CONTROL:
        pool.create_cluster()
    else:
        set_host_addresses(pool.server_count, "127.0.0.1")
        start_named_servers(pool)
        pool.run_command("pool", "format")
    resolver = compile_program("cc", "resolver.c", RESOLVER_SOURCE, "-shared", "-fPIC")
    result = run_process(compile_rank(), 64, env=os.environ | {"LD_PRELOAD": str(resolver)}, check=True)
    lookup_count = len(result.stdout.split())
    summary = f"one rank made {lookup_count} lookups in a pool of {pool.server_count} servers"
    assert_true(lookup_count <= LOOKUP_COUNT_MAX, summary)
    return summary


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=20, creates_cluster=False)
