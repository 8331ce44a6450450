"""A job that is paused in its beginning must not delay another client's call by 4 s.

Three processes repeatedly take over a run with an incremental variable, and are paused when a server fails. An operator then
deletes an old checkpoint, if a put of a fenced job shows a pending fence.
Promises: B6, FM5. Kind: paused clients and one killed server. The control pauses them between their calls.
"""

import itertools
import pickle
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from support import IS_CONTROL, assert_true, capture_refusal, run_case

# No trial starts after this time. About 1 trial in 20 shows the delay.
DURATION_SECONDS = 15
JOB_SOURCE = """
import contextlib, os, signal, epochstore
pool = epochstore.connect()
while True:
    with contextlib.suppress(epochstore.Error):
        pool.container("run").begin_checkpoint(100)
    if os.environ.get("CASE_CONTROL"):
        os.kill(os.getpid(), signal.SIGSTOP)
"""


def check_behaviour(pool):
    job, operator = pool.open_run(), pool.open_run()
    for step in range(12):
        with job.begin_checkpoint(step) as checkpoint:
            checkpoint.define("total", 64, "i8", incremental=True, chunks=[1])[:] = step
    handle, steps = pickle.dumps(checkpoint), list(range(11))
    processes = [subprocess.Popen([sys.executable, "-c", JOB_SOURCE]) for _ in range(3)]
    executor = ThreadPoolExecutor(8)

    def probe_fence():
        return capture_refusal(lambda: pickle.loads(handle).define("probe", 1, "i8"))

    deadline = time.monotonic() + DURATION_SECONDS
    try:
        for trial_index in itertools.count():
            if time.monotonic() > deadline:
                return f"no call was delayed in {trial_index} trials"
            time.sleep(3 if IS_CONTROL else random.uniform(0.2, 0.6))
            server_index = trial_index % pool.server_count
            pool.signal_server(server_index, signal.SIGSTOP)
            time.sleep(0.05)
            for process in processes:
                process.send_signal(signal.SIGSTOP)
            pool.kill_server(server_index)
            operator.open_object(1).punch_all()
            probes = [executor.submit(probe_fence) for _ in range(8)]
            if (wait(probes, timeout=1).not_done or IS_CONTROL) and steps:
                start_time = time.monotonic()
                operator.open_object(1).punch_all()
                reference_seconds, start_time = time.monotonic() - start_time, time.monotonic()
                operator.delete_checkpoint(step=steps.pop())
                seconds = time.monotonic() - start_time
                assert_true(
                    seconds < 4 + 5 * reference_seconds,
                    f"delete_checkpoint took {seconds:.1f} s in trial {trial_index}; "
                    f"a write to all groups without a fence token took {reference_seconds:.2f} s",
                )
            for process in processes:
                process.send_signal(signal.SIGCONT)
            pool.start_servers()
    finally:
        for process in processes:
            process.kill()


if __name__ == "__main__":
    run_case(check_behaviour)
