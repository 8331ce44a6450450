"""The parent of a job's processes, and the init process of its PID namespace. It measures them, and ends them all.

Usage: sandbox.py SETTINGS_JSON COMMAND... It interrupts the job when its standard input becomes readable.
"""

import contextlib
import ctypes
import glob
import json
import os
import re
import resource
import select
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

MS_BIND = 0x1000
PR_SET_CHILD_SUBREAPER = 36
# Servers derive their capacity from the file system's size, so it must not depend on the host's memory.
TMPFS_OPTIONS = "size=64g,mode=755"
SAMPLE_INTERVAL_SECONDS = 0.5
EXIT_TIMEOUT_SECONDS = 60
UNBLOCK_DELAY_SECONDS = 3
LOG_FILE_PATTERN = re.compile(r"(.*\.)?log")
LOG_BYTES_MAX = 256 << 10
libc = ctypes.CDLL(None, use_errno=True)


def mount_file_system(source: str, target: Path, file_system: str, flags: int = 0, options: str = "") -> None:
    if libc.mount(source.encode(), bytes(target), file_system.encode(), ctypes.c_ulong(flags), options.encode()):
        raise OSError(ctypes.get_errno(), f"cannot mount source={source} at target={target}")


def configure_namespaces(directory: Path, uses_tmpfs: bool) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # This namespace's copies of the host's mounts would keep them connected after the host has unmounted them.
    if "fuse.epochstore" in Path("/proc/self/mounts").read_text():
        subprocess.run(["umount", "--all", "--lazy", "--no-canonicalize", "--types", "fuse.epochstore"], check=False)
    # MPI libraries name their shared memory after process ids, which repeat among namespaces.
    shared_memory_directory = Path("/dev/shm")
    visible_paths = {path for path in (directory.parent, Path.cwd()) if path.is_relative_to(shared_memory_directory)}
    descriptors = {path: os.open(path, os.O_PATH) for path in sorted(visible_paths)}
    mount_file_system("tmpfs", shared_memory_directory, "tmpfs")
    for path, descriptor in descriptors.items():
        path.mkdir(parents=True, exist_ok=True)
        mount_file_system(f"/proc/self/fd/{descriptor}", path, "", MS_BIND)
    if uses_tmpfs:
        mount_file_system("tmpfs", directory, "tmpfs", options=TMPFS_OPTIONS)


def list_descendants() -> list[int]:
    children: dict[int, list[int]] = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            status = Path("/proc", name, "status").read_bytes()
            children.setdefault(int(status.split(b"\nPPid:")[1].split()[0]), []).append(int(name))
    pids = [os.getpid()]
    for pid in pids:
        pids += children.pop(pid, [])
    return pids[1:]


def measure_memory_bytes(tmpfs_directory: Path | None) -> int:
    """Return the descendants' anonymous memory plus the used bytes of `tmpfs_directory`."""
    page_count = 0
    for pid in list_descendants():
        with contextlib.suppress(OSError, ValueError):
            _, resident_count, shared_count, *_ = map(int, Path(f"/proc/{pid}/statm").read_text().split())
            page_count += resident_count - shared_count
    if tmpfs_directory:
        usage = os.statvfs(tmpfs_directory)
        page_count += usage.f_blocks - usage.f_bfree
    return page_count * resource.getpagesize()


def unblock_thread(task_directory: Path, directory: Path) -> None:
    """Abort the FUSE connections that a killed thread serves, and thaw its file systems below `directory`."""
    connections_directory = directory / "connections"
    if not connections_directory.exists():
        connections_directory.mkdir()
        mount_file_system("none", connections_directory, "fusectl")
    for path in task_directory.glob("fdinfo/*"):
        if match := re.search(r"fuse_connection:\s*(\d+)", path.read_text()):
            (connections_directory / match[1] / "abort").write_text("1")
    for source, mount_point, *_ in map(str.split, (task_directory / "mounts").read_text().splitlines()):
        if source.startswith("/dev/loop") and Path(mount_point).is_relative_to(directory):
            subprocess.run(["fsfreeze", "--unfreeze", f"{task_directory}/root{mount_point}"], capture_output=True)


def kill_descendants(reaper: threading.Thread, directory: Path, has_namespaces: bool) -> None:
    start_time = time.monotonic()
    while reaper.is_alive() and time.monotonic() - start_time < EXIT_TIMEOUT_SECONDS:
        for pid in list_descendants():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
            if has_namespaces and time.monotonic() - start_time > UNBLOCK_DELAY_SECONDS:
                for task_directory in glob.glob(f"/proc/{pid}/task/*"):
                    with contextlib.suppress(OSError):
                        unblock_thread(Path(task_directory), directory)
        reaper.join(0.1)


def copy_logs(directory: Path, log_directory: Path) -> None:
    for parent, _, names in os.walk(directory):
        for path in (Path(parent, name) for name in names if LOG_FILE_PATTERN.fullmatch(name)):
            destination = log_directory / path.relative_to(directory)
            with contextlib.suppress(OSError):
                if path.is_file() and not path.is_symlink():
                    destination.parent.mkdir(parents=True, exist_ok=True)
                    with open(path, "rb") as file:
                        file.seek(max(0, path.stat().st_size - LOG_BYTES_MAX))
                        destination.write_bytes(file.read(LOG_BYTES_MAX))


def main() -> None:
    settings, command = json.loads(sys.argv[1]), sys.argv[2:]
    directory, log_directory = Path(settings["directory"]), Path(os.environ["JOB_LOG_DIRECTORY"])
    has_namespaces = os.getpid() == 1
    uses_tmpfs = has_namespaces and not settings["needs_disk"]
    libc.prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    if has_namespaces:
        configure_namespaces(directory, uses_tmpfs)
    directory.chmod(0o755)
    for variable, name, mode in (("CASE_DIRECTORY", "case", 0o700), ("TMPDIR", "tmp", 0o1777)):
        (directory / name).mkdir()
        (directory / name).chmod(mode)
        os.environ[variable] = str(directory / name)
    os.environ["JOB_HAS_NAMESPACES"] = str(int(has_namespaces))
    (directory / "case/case.log").symlink_to(log_directory / "output.log")

    start_time = time.monotonic()
    # A caller in the background or under nohup ignores signals that tests send.
    child_pid = os.posix_spawnp(
        command[0],
        command,
        os.environ,
        file_actions=[(os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0)],
        setsid=True,
        setsigdef=signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP},
    )
    exit_reader, exit_writer = os.pipe()

    def reap_processes() -> None:
        with contextlib.suppress(ChildProcessError):
            while True:
                pid, status = os.wait()
                if pid == child_pid:
                    os.write(exit_writer, b"%4d" % os.waitstatus_to_exitcode(status))

    reaper = threading.Thread(target=reap_processes, daemon=True)
    reaper.start()
    exit_status, error, memory_bytes = 1, None, 0
    while not error:
        readable_descriptors = select.select([0, exit_reader], [], [], SAMPLE_INTERVAL_SECONDS)[0]
        memory_bytes = max(memory_bytes, measure_memory_bytes(directory if uses_tmpfs else None))
        if exit_reader in readable_descriptors:
            exit_status = int(os.read(exit_reader, 4))
            break
        if readable_descriptors:
            error = "interrupted"
        elif time.monotonic() - start_time > settings["timeout_seconds"]:
            error = f"no result within timeout={settings['timeout_seconds']} s"

    kill_descendants(reaper, directory, has_namespaces)
    if reaper.is_alive():
        error = f"{len(list_descendants())} processes exist {EXIT_TIMEOUT_SECONDS} s after SIGKILL"
    elif exit_status:
        copy_logs(directory, log_directory)
    with contextlib.suppress(FileNotFoundError):
        (log_directory / "case.result").write_bytes((directory / "case/case.result").read_bytes())
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    cost = [time.monotonic() - start_time, usage.ru_utime + usage.ru_stime, memory_bytes >> 20]
    (log_directory / "execution.json").write_text(
        json.dumps({"exit_status": exit_status, "error": error, "cost": cost})
    )


if __name__ == "__main__":
    main()
