"""A pool and its running job must continue after two servers have restarted with each other's IP addresses.

The servers keep their names, configurations' `advertise` and disks, and the resolver has the new addresses at once, as when
an orchestrator or DHCP reassigns them. The case allows 80 s, which exceeds the lifetime of the resolver's cache.
In the control the two servers get unused addresses.
Promises: FM1, FM8, OP5. Kind: two restarts.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

from support import IS_CONTROL, assert_true, choose_free_ports, run_case, run_process

RECOVERY_SECONDS = 70

RESOLVER_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

// Resolves a name `storeN` to the address in the file of that name.
int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    __typeof__(getaddrinfo) *original = dlsym(RTLD_NEXT, "getaddrinfo");
    char path[4096], address[64];
    if (!host || strncmp(host, "store", 5) != 0) return original(host, service, hints, result);
    snprintf(path, sizeof path, "%s/%s", getenv("MOCK_HOSTS_DIRECTORY"), host);
    FILE *file = fopen(path, "r");
    if (!file) return EAI_NONAME;
    int field_count = fscanf(file, "%63s", address);
    fclose(file);
    return field_count == 1 ? original(address, service, hints, result) : EAI_NONAME;
}
"""

JOB_SOURCE = """
import sys, time
import epochstore
from support import MIB, CaseFailure, retry_call, verify_checkpoint, write_checkpoint

run = epochstore.connect(timeout=10).container(sys.argv[1], create=True)
for step, line in enumerate(sys.stdin):
    try:
        retry_call(lambda: (write_checkpoint(run, step, 8 * MIB), verify_checkpoint(run, step)), "a checkpoint", int(line))
        print("ok", flush=True)
    except CaseFailure as failure:
        print(failure, flush=True)
"""


def start_job(name):
    return subprocess.Popen(
        [sys.executable, "-c", JOB_SOURCE, name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )


def request_checkpoint(job, timeout_seconds):
    print(timeout_seconds, file=job.stdin, flush=True)
    return job.stdout.readline().strip()


def check_behaviour(pool):
    Path("resolver.c").write_text(RESOLVER_SOURCE)
    run_process("cc", "-shared", "-fPIC", "-o", "resolver.so", "resolver.c", "-ldl", check=True)
    os.environ.update(LD_PRELOAD=str(Path("resolver.so").absolute()), MOCK_HOSTS_DIRECTORY=os.getcwd())
    port, indexes = choose_free_ports(1)[0], range(pool.server_count)
    pool.run_command(
        "pool",
        "create",
        "--output",
        pool.directory,
        "--data-dir",
        "data",
        *[f"store{index}:{port}" for index in indexes],
    )

    def start_servers(host_numbers):
        for index, host_number in host_numbers.items():
            path, address = pool.directory / f"server-{index}.toml", f"127.0.91.{host_number + 1}"
            Path(f"store{index}").write_text(address)
            text = re.sub(r"(?m)^directories = .*$", f'directories = ["data-{index}"]', path.read_text())
            path.write_text(re.sub(r"(?m)^listen = .*$", f'listen = "{address}:{port}"', text))
        return [pool.spawn_server(f"server-{index}.toml") for index in host_numbers]

    servers = start_servers(dict(zip(indexes, indexes)))
    time.sleep(1)
    pool.run_command("pool", "format")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    job = start_job("run")
    assert_true(request_checkpoint(job, 30) == "ok", "unexpected failure of the first checkpoint")
    for server in servers[:2]:
        server.terminate()
    for server in servers[:2]:
        server.wait()
    start_servers({0: 10, 1: 11} if IS_CONTROL else {0: 1, 1: 0})
    time.sleep(10)
    result = request_checkpoint(job, RECOVERY_SECONDS)
    status = pool.get_status()
    summary = " ".join(f"{key}={status[key]}" for key in ("health", "servers_down", "unserved_group_count"))
    assert_true(result == "ok" and status["unserved_group_count"] == 0, f"{summary}; the running job: {result}")
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
