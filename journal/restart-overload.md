# A restart that overloads the pool

**Questions.** Which reads make a restart fetch 3.9 times the stored bytes? Why do readers beside a stopped rack take 2 s per get in an idle pool?
Why do servers close connections, and does a machine recover once its overload ends?

**Why many machines.** On one host the ranks take the servers' cores, so no rack is slower than another, and no packet is lost.
