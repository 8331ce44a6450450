# Garbage collection of fragments

## Problem

A holder stores a fragment before any log entry references it, and only the group's leader knows whether one ever
does. Garbage has four sources: freed stripes, writes whose client died before the commit, copies that a relocation
replaced, and deletes that a holder missed while it was down. A copy must never be deleted while a commit or a
relocation can still name it. An idle pool must do nothing, and a busy one must not pay per stored fragment, only per
new one.

## Options

These were compared by reasoning about failures, not built.

| option | why not alone |
|---|---|
| durable delete queue in the group's log | two more log entries per delete, a queue that grows while a holder is down, and it never finds a dead client's fragments |
| holders sweep their whole inventory periodically | messages proportional to the stored data, also when idle; a deleted checkpoint frees its space only after a period |
| a "committed" notice to each holder | 18 more messages per write on the critical path, and a lost notice still needs a query |

## Choice

A fast path that may fail, and a slow path that cannot.

- **Pushes.** The leader sends the deletes of freed stripes from memory, with one request in flight per holder. It
  drops them when the holder is down, after eight attempts, or above four million queued fragments.
- **Sweeps.** The holder asks the leader to classify its copies. The leader calls a copy garbage only if it is
  unreferenced and below the expiry fence, which stays true forever, so an outdated leader's answer is safe too.
  `crates/maintenance/src/sweep.rs` lists the events that schedule a sweep. Each covers one way to lose a push, and an
  hourly full sweep covers whatever that list misses.

For new copies the holder keeps one number per container and group: the lowest generation stored since the last sweep.
A list of the copies would cost 24 bytes each for as long as they wait. The sweep filters the in-memory inventory by
that number, so its messages are proportional to the new copies. Listing the inventory is still linear in the group's
copies, but only for groups that were written.

## Wrong guesses

- The leader knows the old holder of a relocated fragment, so it seemed that it could push that delete at once. It
  cannot: a later leader with a slower clock can move the fragment back under a generation that the delayed delete
  still covers. Only the fence orders generations across leaders. A server that is not a member of a group therefore
  sweeps that group until it holds nothing, and moved data takes space twice for up to about two minutes.
- The first sweep removed a scope from the schedule and listed it at once. A copy that had arrived but was not yet
  durable was then in neither place until the hourly sweep. A due sweep now waits one second before it lists.
