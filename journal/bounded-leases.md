# A reader has its lease, or is told

## Problem

A container has room for 1,191 leases of one class. An xarray dataset took one per step, up to 1,000, so two datasets filled the class.
Later readers, also after `protect`, had no lease, and the only report went to a logger that no client installs. Exports failed with `NoSpace`.

## Decision

| caller | in a full class |
|---|---|
| `protect`, xarray | `NoSpace` |
| the open of a checkpoint | succeeds with a warning, and asks again every minute, because other users' readers must not stop a restart |
| an export or a copy | uses a reserve of a sixteenth, which is 75 leases in a container, and then gets `NoSpace` |

A dataset holds at most four leases. Above four steps it holds a **range**: one lease at its oldest checkpoint and one at its newest, whose ids
share their lower half. The range of release 0.6.0 had no lower end, and an explicit deletion within it broke the reads of that step. Both were
tolerable only above 1,000 steps. Such a deletion now replaces the checkpoint's marker with one that the pool service removes with the last range that
covers it. That marker counts among the checkpoints, so the catalog stays bounded, and a deletion needs no room.

The cost is that a dataset of every tenth step also keeps the steps between, and their space even after `checkpoint delete`, until it is closed.

## Options

They were compared by reasoning.

| option | why not |
|---|---|
| Higher bounds | The catalog must fit into one message. |
| Leases shared within a process | Analysts are separate processes, and one run can have 20,000 checkpoints. |
| One shared range for all refused readers | A monitor that opens each new step would stop retention, and then the job at its quota. |
| The first epoch in the lease's record | It changes the stored snapshot. With two leases, a missing first one only protects more. |
| A failing open | Eight containers of other teams can fill the pool's bound. |
