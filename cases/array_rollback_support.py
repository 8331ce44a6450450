"""Runs the client programs/src/roll_back_all_arrays.rs."""

from access_support import link_rust_program
from support import IS_CONTROL, run_process


def find_client():
    return link_rust_program("roll_back_all_arrays")


def roll_back_all_arrays(client_path, container_name, snapshot_name):
    """Return the client's output, which may be a refusal. The control does nothing."""
    return "" if IS_CONTROL else run_process(client_path, container_name, snapshot_name, check=True).stdout.strip()
