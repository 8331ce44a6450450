"""A job must be able to continue from a complete checkpoint, however many incremental variables that has.

The pool has 512 groups, as one of 512 servers does. One extension makes its arrays use all groups, as they do there.
The first job commits two checkpoints of 450 large, sparsely written incremental variables. The next job then begins its
first checkpoint. All three checkpoints must commit.
Promises: CK14, CK16. Kind: plain use, no fault; the run stops for good. The control has 300 variables.
"""

from support import IS_CONTROL, assert_equal, assert_success, run_case

NAMES = [f"tracer{index}" for index in range(300 if IS_CONTROL else 450)]
SHAPE = (1024, 1024, 2048)


def write_element(run, step):
    with run.begin_checkpoint(step) as checkpoint:
        for variable in checkpoint.define_many(
            NAMES, SHAPE, "f8", fill_value=0, incremental=True, chunks=(2, 1024, 512)
        ):
            variable[0, 0, step] = step


def check_behaviour(pool):
    pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", 1)
    pool.run_command("wait", "--timeout", 100)
    first_job = pool.open_run()
    with assert_success("a checkpoint of the first job"):
        write_element(first_job, 1)
        write_element(first_job, 2)
    with assert_success("the first checkpoint of the restarted job"):
        write_element(pool.open_run(), 3)
    with first_job.open_checkpoint(3) as checkpoint:
        assert_equal(checkpoint[NAMES[-1]][0, 0, :4].tolist(), [0, 1, 2, 3], "the last variable")
    return f"continued {len(NAMES)} variables"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 512))
