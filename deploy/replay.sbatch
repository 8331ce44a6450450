#!/usr/bin/env bash
# Replays a checkpoint trace from all nodes of a Slurm allocation against an installed pool:
#
#   EPOCHSTORE_POOL=$HOME/storm.toml sbatch deploy/replay.sbatch trace.csv
#
# The pool file and the trace must be readable on every node. A simulation is started in the same way: it needs only
# EPOCHSTORE_POOL, which can be a credential for its own container.
#
#SBATCH --job-name=epochstore-replay
#SBATCH --nodes=8
#SBATCH --exclusive
#SBATCH --time=00:30:00
set -euo pipefail

: "${EPOCHSTORE_POOL:?set EPOCHSTORE_POOL to the pool file of an administrator}"
trace=${1:?pass the trace file}

epochstore status

# One task per node. The inner shell expands SLURM_NODEID, which differs between tasks.
# shellcheck disable=SC2016
srun --ntasks-per-node=1 --cpu-bind=none --kill-on-bad-exit bash -c '
    exec epochstore bench replay "$1" --json --container "replay-$SLURM_JOB_ID" \
        --job "$SLURM_JOB_ID" --host-index "$SLURM_NODEID" --host-count "$SLURM_JOB_NUM_NODES"' replay "$trace"

epochstore container delete "replay-$SLURM_JOB_ID"
