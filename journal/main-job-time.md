# Where the main job's time goes

**Questions.** With the fixes of retransmission timeouts, map fetches, adoption and verdicts, where does the time of 40,000 ranks on 512 servers go? Does a checkpoint now
survive a restart of all servers, which failed the job on 0.6.0?

**Why many machines.** One host allows 32,768 threads, and the job needs 80,000. The failures needed unequal machines that ranks and servers do not share.
