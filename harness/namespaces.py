"""Private namespaces, which keep faults away from the host and need no cleanup. They need root.

Enter one before any thread or server starts.
"""

import ctypes
import functools
import os

from harness.processes import run_command

CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


def check_system_call(result: int, name: str) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{name} failed: {os.strerror(ctypes.get_errno())}")


def enter_network_namespace() -> None:
    """Give this process a private loopback interface."""
    check_system_call(libc.unshare(CLONE_NEWNET), "unshare(CLONE_NEWNET)")
    run_command("ip", "link", "set", "lo", "up")


def create_network_namespace() -> str:
    """Return the path of a new network namespace, which lasts as long as this process, without entering it."""
    with open("/proc/thread-self/ns/net") as own_namespace:
        enter_network_namespace()
        descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        check_system_call(libc.setns(own_namespace.fileno(), CLONE_NEWNET), "setns(CLONE_NEWNET)")
    return f"/proc/{os.getpid()}/fd/{descriptor}"


@functools.cache
def open_original_mount_namespace() -> int:
    """Return a descriptor of the namespace that `enter_mount_namespace` leaves."""
    return os.open("/proc/self/ns/mnt", os.O_RDONLY)


def enter_mount_namespace() -> None:
    """Give this process private mounts."""
    open_original_mount_namespace()
    check_system_call(libc.unshare(CLONE_NEWNS), "unshare(CLONE_NEWNS)")
    run_command("mount", "--make-rprivate", "/")
