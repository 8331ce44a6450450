# Every group has substitutes

## Problem

A stripe needs all 18 holders, and only a new map could replace one. With 40,000 ranks, 30 server machines waited 43 s for two slow ones. A writer
can move a waiting fragment by itself only to a server whose receipt the commit accepts, and on which rebuild leaves it.

## Which servers

Substitutes are members, so the commit's check, the log and the stored format are unchanged. They are chosen from the table's row, and the servers' states only
filter them: a failure, a return or a verdict ends no other server's membership.

| order of the candidates, 32 racks of 16 | load of the busiest rack; server, over the mean, with one slow rack |
|---|---|
| the first 18 spares on the ring, as for slow servers | Not measured. Over half are in racks that have a member, where the limit of one per rack makes them useless. |
| the first spare on the ring in each rack without a member | 1.025; 1.147. The ring's step returns to the next position after 21 steps, so few servers are ever first. |
| one server of each rack in turn, which rotates with the group | 1.023; 1.043. Chosen. With four slow racks: 1.065; 1.091. |

The rest of the racks' excess is structural: the members are evenly spaced on the ring, so some racks are absent from a slow rack's groups more often.
A group that has fewer than nine candidates in racks with room fills up to 18 from the others, which can replace a member of their own rack.
Beside a slow or recovered member, the substitutes of 0.6.0 remain members too, and keep their fragments. They get no new ones.

The index stores each distinct list of holders, and status and rebuild iterate over those lists. A substitute that depends on the stripe's id gives
18 times 14 lists for each slow member, and their product for several. It therefore depends only on the stripe's first slot, which gives 18 lists per set of slow members.
Taking that slot modulo the count of substitutes gave one of them over half of a group's stripes with four slow racks, so the slot is scaled instead.

## When fragments leave a substitute

Until now a fragment left unless the member that it stood for had been slow in the map. In a pool of up to 36 servers everyone is a substitute, so without
that condition no extension, weight or return would move anything.

| option | outcome |
|---|---|
| All return when the pool is idle | Rejected on paper. It copies about 7% of every checkpoint onto the slowest servers, from which the restart then reads. |
| A server that lost its slot is no substitute of that row | Rejected on paper. After an extension from 18 to 20 servers, most groups would have none, and it does not cover a return. |
| Mark the substitutes in each holder list at the commit | Rejected. It changes the index's format and the replay of old logs. |
| A state in the map while a server is being filled | Rejected. It costs two more maps per return. |
| The leader compares each substitute's count of fragments with a member's share | Built first. Alone, it [missed a reintegration](bugs/pool/reintegration-moves-nothing.md) and a short outage. |
| The leader also compares each layout with the last one | Chosen. |

Writers spread their moves, whereas a server that has lost its slot holds a whole share. Above half of one, scaled down for a light server, the leader applies the
[old rule](stripe-placement-rule.md) to the group until nothing moves under it. That also bounds the imbalance that writers can cause. With few stripes, half is reached by chance,
so under 32 fragments do not count. The leader also applies the old rule when a regular member has become a substitute, when one has been reintegrated, and at the start of its term,
because it does not know what has happened before. A change of the leader for a slow server or a maintenance does not start it, so that a window moves nothing. A failure alone does not start it, since the moves would compete with the rebuild.

A substitute is a member, so it did not search for the copies that relocations left on it, which stayed until the hourly sweep. The leader now asks it to.

## Costs and limits

- A new leader that has been slow or in maintenance does not know of earlier returns, so a substitute can keep under half of a share until that leader is reintegrated.
  Any other new leader waits while a regular member is slow. A weight often changes the leader too. See [the simulator's check](bugs/pool/substitutes-not-vacated.md).
- A return or a failover also moves back what writers have moved in that group, once the pool is idle.
- A server that was slow or in maintenance gets no fragment back, so the bound does not cover what stands for it.
- A group logs its members, and restarts its rebuild, when a substitute's entry changes too. Holders are compared with the index only if they have fragments.
- A leader examines its holder lists every 2 s while stripes commit. An idle group has no timer.
- A group whose writers have used all substitutes has up to 36 holders. Three simultaneous failures of unrelated servers then hit some stripe up to about six times as often, by the count of
  triples in a group; with 512 servers that is 7% to 11% instead of 1.9%. The loss of any two servers, or of a tolerated domain, still hits none.
- The checks before an exclusion count a group's holders, so that of several unrelated servers is refused more often. That of one tolerated domain counts the limit per domain instead.
- A substitute with under half of the members' mean weight [gets no fragment](bugs/pool/light-substitute-fills.md), and a writer moves none to such a member. Beside a rack that is too large to be tolerated, it gives a small rack no third holder of the group.
- `pool maintain` no longer waits for stripes that only move between members, because that can last as long as a job runs.
