"""Runs builds, linters, test suites and fault cases as jobs, and reports their results together.

It uses only the standard library, because it also creates the virtual environment.
"""
