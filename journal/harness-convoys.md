# Why the simulated switches played a burst late

**The problem.** In the national hurricane on one machine, the simulated switches played a burst 120 to 205 ms late, against a target of 20. That lag counts in every latency.
I had put it down to a lack of cores, and profiles agreed, since no function stood out.

**How I knew better.** I took execution traces of every process across a burst, and read each one's CPU time every 20 ms. The process that had the burst got 3 to 5 cores for 300 ms, while the drill left 3 to 10 unused.
Up to 12 of its 15 workers waited for one of five locks. None is held for more than a microsecond or so. But with about 130 threads on 32 cores the kernel often takes the core from the holder,
and Go then hands the lock from each waiter to the next, through the scheduler.

| Lock | Most goroutines that waited, as a mean over 20 ms | Now |
|---|--:|---|
| The line of delayed datagrams | 17 | a queue with no lock, `lab/kit/tray` |
| The socket's table of links, written by agents that end | 127, which held up 12 workers | `sync.Map` |
| The history's buffer | 7 | that queue |
| One switch with many events, queued once for each | 6 | queued once for all that are due |
| The fleet's context, as agents end | 7 | each agent's context has no parent |

**What it gave.** The lag at p99 fell from 205 and 172 ms to 51, in single runs on a Xeon, and the process then took 7 to 11 cores for 100 to 160 ms. The five changes were timed only together.
Delayed datagrams also got eight porters in place of four, and other work on the machine was moved to the kernel's idle class at the same time, so part of the gain may be from that.

**What is left.** A burst costs its process about a second of CPU, and about 20 cores are free. So 20 ms cannot be reached on one machine unless a switch gets much cheaper.

**A wrong guess.** Two of these runs had waits of over a second in the three steps that need a sync. I blamed the kernel's writing of the history, but it keeps dirty pages for ten minutes here. Builds were using the same disk.
