"""The restart of an MPI job, with independent and with collective gets."""
