# A local queue towards one rack made healthy servers exclude themselves

**Found by** a model's test of overload.

**Cause.** Queued datagrams filled the send buffer of a server's only datagram socket. All its sends then failed, which it took for outages of its own link.

**Fix.** While that buffer is half full, a server neither starts nor answers measurements of speed and outages. They are most of the traffic, so the other half remains for pings and reports.

**What failed.** A buffer of 4 MiB passed this case too. But it let a late server lengthen its own link's queue: in `late_server_beside_heavy_rack` the delay reached 14 s after 30 s, against 7 s.

**Test.** `queued_datagrams_exclude_senders`.
