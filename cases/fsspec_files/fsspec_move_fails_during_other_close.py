"""`mv` must succeed while another thread writes and closes unrelated files of the container.

In the control that thread uses another container. Promises: PY3 (threads can share handles), PY15. Kind: plain use, a race.
A rename flushes every writable file of the process, and that flush is not ordered with the file's `close`.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from epochstore.files import FileSystem
from support import IS_CONTROL, CaseFailure, describe_error, run_case


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    log_tree = FileSystem(pool.open_run("other")) if IS_CONTROL else tree
    has_ended, deadline, move_count = threading.Event(), time.monotonic() + 5, 0

    def append_lines():
        while not has_ended.is_set():
            with log_tree.open("log", "ab") as file:
                file.write(b"line\n")

    tree.pipe_file("result-0", b"values")
    with ThreadPoolExecutor(1) as threads:
        result = threads.submit(append_lines)
        try:
            while time.monotonic() < deadline:
                tree.mv(f"result-{move_count}", f"result-{move_count + 1}")
                move_count += 1
        except Exception as error:
            raise CaseFailure(f"move {move_count} raised {describe_error(error)}") from error
        finally:
            has_ended.set()
        result.result()
    return f"{move_count} moves succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
