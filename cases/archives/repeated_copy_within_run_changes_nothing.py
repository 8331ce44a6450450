"""A repeated `checkpoint copy --step N --take-over` within one run must find its result, and not copy that again.

It is repeated with its source, without it, and after a job has continued the run, which it must not fence.
Promises: CK33. Fault: none.
"""

from support import assert_equal, run_case, verify_checkpoint, write_checkpoint


def copy_first_step(pool, run):
    pool.run_command("checkpoint", "copy", "run", "run", "--step", 1, "--take-over")
    return [(info.step, info.id) for info in run.list_checkpoints()]


def check_behaviour(pool):
    run = pool.open_run()
    for step in (1, 2):
        write_checkpoint(run, step)
    source, *others = expected = copy_first_step(pool, run)
    assert_equal([step for step, _ in expected], [1, 2, 1], "steps after the copy")
    assert_equal(copy_first_step(pool, run), expected, "checkpoints after a repetition")
    run.delete_checkpoint(id=source[1])
    assert_equal(copy_first_step(pool, run), others, "checkpoints after a repetition without the source")
    job = pool.open_run()
    write_checkpoint(job, 3)
    copy_first_step(pool, run)
    write_checkpoint(job, 4)
    assert_equal([info.step for info in run.list_checkpoints()], [2, 1, 3, 4], "steps after the job")
    verify_checkpoint(run, 1)
    return "no repetition changed the run"


if __name__ == "__main__":
    run_case(check_behaviour)
