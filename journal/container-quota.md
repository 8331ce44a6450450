# A space quota per container

## Problem

One team could fill the pool for all. A container's bytes are spread over up to 512 groups, whose leaders each know only their
own. A checkpoint's writes must not wait for the pool service. None of the options was timed.

| option | assessment |
|---|---|
| Each group gets the quota divided by the group count | No messages. But one 4 MiB stripe exceeds a group's part of a 1 GiB quota, and a container whose data is in few groups is refused early. |
| A flag in the catalog once a periodic total exceeds the quota | Simple. The excess is the pool's rate times the period: 8 TB per second at full scale, and on one host more than a whole test quota. |
| Leaders take grants from the pool service | Exact. A job's first write to each group waits, and the grants of idle groups must be recalled. |
| The pool service's leader polls all servers | No stored state. But it needs a connection to each server, and a group in a failover is missing from the total. |
| **Leaders report, and may use a share of the remainder between reports** | Chosen. |

## Design

The pool service stores each group's last report with its log position, so a delayed report cannot replace a newer one, and a new
leader of the service has the total at once. The total reaches the groups in the catalog. It is published when its error exceeds
an eighth of its distance from the limit, so a container far from its quota causes almost no catalog versions.

A commit is refused if it does not fit under that total. A coordinator checks all parts of a cross-group commit together, or one
large write would pass in small parts. The share bounds what all groups admit at once. A group always admits one commit, which is
what can exceed the quota. With bursts of 100 commits to one or two groups, the tests allow 2 commits beyond a quota of 40.

Only stripes count. The pool's other admission rules treat a commit with over 512 bytes of values as new data, which could refuse
the records that a deletion writes.

The quota is not a field of the container's options, because those are in the log entries of disk formats 1 to 3.

## Left

A refused write has already stored its fragments, which stay until the expiry window ends. Values in the index are bounded only by
the servers' index memory, which all containers share.
