# One rule for where a stripe belongs

## Problem

Writers, rebuild and `status` each asked only whether a holder was a member. A group with a [slow or recovered](slow-members.md) member has up to 18 substitutes
among its members, which in a pool of up to 36 servers is everyone. After one maintenance window, the fragments of a failed rack therefore never returned to it. Stripes kept three
fragments in one rack, extensions moved nothing, and the health was `healthy`. Separately, the table's limit of two members per fault domain became three in any map in which two was
infeasible, and fell again only if that cost no balance.

## The rule

`GroupLayout::plan_holders` takes a stripe's holders and returns the closest well-placed ones. A writer calls it for each new map, and rebuild executes its result. `status`, and so `wait`,
count a stripe as misplaced if it moves a stored fragment.

| option | outcome |
|---|---|
| End a window in `Up`, and return a slow server to `Up` | Rejected on paper. Everything written meanwhile is copied, and the gap remains while a server is slow. |
| Check only the limit per fault domain | Rejected on paper. It restores the tolerance, but extensions and weights still move nothing. |
| Allow one substitute per recovered member that the stripe lacks | Rejected on paper. A narrow stripe lacks most members, so it could stay anywhere. |
| A substitute keeps a fragment within the limit, and only while no member that was never avoided has room for it | Chosen. It is the writers' own choice with every recovered member avoided, so it holds at every width, and a recovery moves nothing. |

Since every group has [standing substitutes](standing-substitutes.md), the second condition applies only after a reassigned slot or a failover, and to a group with an overloaded one. `concentrated_stripe_count` separates the stripes
that lack a tolerance from those that only unbalance the pool. Only the former impair the health, and only the latter may ever be deferred.

After a window on every rack, all servers are `Recovered`, and a server that loses its slot to a weight would be a valid substitute. A table change that takes a slot from an assigned
server therefore makes all recovered servers `Up` in the same map version. Doing so only for the changed rows was built first. It reached nearly all servers anyway, and left the light server
as a substitute in the other rows.

A commit is checked only against the members, so a writer with an older map can commit a misplaced stripe after rebuild's scan. A group with substitutes therefore examines its holder lists again
2 s after a commit of stripes. An idle group has no timer.

## Remembering the tolerance

| option | outcome |
|---|---|
| Use a limit of two whenever it is feasible | Rejected on paper. A pool that was created with unequal domains would be unbalanced by its upgrade. |
| A flag in the table | Rejected. It changes the stored map, and tables of 0.6.0 lack it anyway. |
| The recorded limit stays at two, and the planner exceeds it while it must | Chosen. Spares already exceed the recorded limit in that way. |

A table of 0.6.0 has lost that record. Servers are only appended, so the planner infers it: the pool had the tolerance if its first servers, or a longer prefix with today's weights, have no domain
above a ninth. Rows that have it under a higher limit count too.

In a pool of under 18 servers, every server that is up is a member. While an extension has servers that have not started, one that would be the third of its domain is now no member,
and gets no slot.

## Evidence

600 seeded histories of 16 windows, outages, drains, weights and extensions, half of the last four beside a slow server, ran on six shapes of pool with stripes of 3 to 18 fragments.
Every new stripe was well placed, one plan repaired each stripe, no window moved one, and all survived a rack whenever the servers allowed it. Two pools that 0.6.0 had left without the tolerance regained
it after the upgrade with no command.

## Costs and limits

- A weight or an extension also moves the fragments that earlier windows left on substitutes.
- The tolerance returns at any imbalance, as it was always kept at any. A ninth domain of two servers beside large ones gets a ninth of the data, and `status` reports the imbalance. Servers that
  fill up for that reason [are avoided](bugs/storage/restored-tolerance-fills-servers.md).
- A weight that is set while a server is slow leaves some fragments on that server's substitutes. So does one that 0.6.0 applied after a window on most racks. `pool reintegrate` of the recovered servers moves them.
- The inference misses a pool of 0.6.0 that gained the tolerance only after its creation, and whose weights or removals have since left no such prefix.
- The limit of three [is kept only while a container has three parities](bugs/pool/drain-ends-three-parity-tolerance.md).
