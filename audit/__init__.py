"""A black-box audit of the promises in docs/use/guarantees.md, which uses only the Python package and the command line.

`recorder` runs clients under faults and logs every call. The `check_*` modules judge that log and contact no pool.
They share no code with `epochstore check`, so that one wrong assumption cannot hide a bug from both.
"""
