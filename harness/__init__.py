"""Starts pools, shapes links and injects faults for the cases, the Python tests, the audit and the benchmarks.

It needs only the standard library, and works with the binaries of earlier releases. README.md lists the modules.
"""
