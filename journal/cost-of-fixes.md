# What the fixes of 0.5.0 cost

Release builds of c6b619c and cdea2cc, alternately and three runs each, on an otherwise idle virtual machine with 32 cores and one disk.
The first two rows have 216 rank processes, 36 servers and 7.7 GiB. The others are means of sequential Python calls on 20 servers.

| operation | 0.4.0 | with the fixes | likely cause |
|---|---|---|---|
| checkpoint | 2.8 to 3.3 s | 2.9 to 3.3 s | |
| restart on 125 ranks | 2.8 to 3.3 s | 2.7 to 3.1 s | |
| write of 64 bytes | 1.0 to 1.1 ms | 1.5 to 1.7 ms | the log's watermark is synced before the acknowledgment |
| checkpoint of 20 tiny variables, defined one by one | 59 to 65 ms | 112 to 133 ms | that, and durable defines |
| Zarr assignment of one chunk | 2.3 to 3.2 ms | 9.0 to 11.0 ms | the commit is conditional on the array's shape |
| fsspec `pipe_file` of 100 bytes | 4.7 to 7.1 ms | 12.8 to 13.7 ms | the file is staged and renamed |
| sequential file read of 4 KiB | 0.013 to 0.019 ms | 0.45 to 0.53 ms | each latest read makes a lookup |

No fix was timed alone.

The main job at c11a7e3, by the same method:

| operation | 0.4.0 | with the fixes |
|---|---|---|
| checkpoint of 216 ranks on 36 servers | 3.4 to 3.7 s | 3.3 to 3.9 s |
| its restart on 125 ranks | 3.2 to 3.5 s | 3.0 to 3.2 s |
| checkpoint of 512 ranks on 512 servers, 8.1 GiB | 4.2 to 4.5 s | 4.9 to 5.4 s |
| its restart on 343 ranks | 3.6 to 4.0 s | 3.6 to 4.4 s |

Likely causes on 512 servers are a signature per connection, and a snapshot's additional round to all groups.

At a1e80b8, and at 87bc3e0 for the limited links, by the same method on 36 servers:

| operation | 0.4.0 | with the fixes |
|---|---|---|
| `large`: checkpoint | 3.1 to 4.3 s | 3.2 to 4.1 s |
| its restart | 2.8 to 4.3 s | 2.7 to 4.1 s |
| `full-size`: checkpoint of 400 variables | 3.3 to 3.8 s | 4.1 to 5.2 s |
| its defines, which are now durable | 0.04 to 0.06 s | 0.64 to 0.83 s |
| its restart | 2.7 to 4.2 s | 2.9 to 4.6 s |
| checkpoint on 200 Mbit/s links | 10.4 to 12.0 s | 10.3 to 10.7 s |
| its restart | 8.8 to 9.0 s | 9.0 to 9.4 s |

At c4b8cba, and at d9bf231 for the limited links:

| operation | 0.4.0 | with the fixes |
|---|---|---|
| `large`: checkpoint | 2.8 to 3.1 s | 3.1 to 3.5 s |
| its restart | 3.0 to 3.3 s | 3.1 to 3.3 s |
| `full-size`: checkpoint | 3.1 to 3.3 s | 3.7 to 4.5 s |
| its defines | 0.05 s | 0.62 to 0.73 s |
| its restart | 2.9 to 3.0 s | 2.9 to 3.3 s |
| checkpoint on 200 Mbit/s links | 11.3 to 12.5 s | 11.2 to 12.1 s |
| its restart | 9.4 to 10.2 s | 9.4 to 10.7 s |
