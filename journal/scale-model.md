# A scale model of the main job

**Problem.** The rank benchmark limited only the servers' links, and its elements were an arithmetic sequence. It could not show that all servers granted to the
same few client hosts, and a predictor would have reduced its data to nothing.

**Design.** Elements are hashes, or a model's fields. `scale-model` divides every link's and device's rate and each rank's bytes by 1,000, and keeps 64 ranks per
host and about 78 per server. So its seconds compare with the main job's.

| option for the hosts' links | verdict |
|---|---|
| a socket priority per host | A prototype had it. It limits only what ranks send, and servers see one host, so it cannot test shares by host. |
| a network namespace per host | Not built. The driver's barrier and its shared memory assume one parent process. |
| **a source address per host** | The benchmark's `connect` binds it. Sent packets queue on `lo` without loss, and received ones on an `ifb` device that drops them. |

**Result.** [The figures](../docs/operations/performance.md#the-main-job-at-a-thousandth-of-its-rates) compare all changes since 0.5.0 together. Incompressible bytes show the
gain without compression: from 19.5 s to 15.0 s. Compression takes that to 7.7 s.

**What it shows.** Incompressible bytes reach 68% to 71% of the links, although [links alone](link-hierarchy.md#results) reach 92% with 12 hosts. The devices need
1.18 bytes per byte here, so their limit is 11.1 s, and both are nearly saturated at once. The fields' 0.33 bytes per byte would need 3 s of the devices, so their 7.7 s are probably
the slowest hosts' and the tail's. Neither gap has been profiled.

**Limit.** A rank has one stripe instead of 700, so it has no pipeline, and its headers and block index weigh more. A fragment takes 1,000 times longer on a link, while timeouts are unchanged.
