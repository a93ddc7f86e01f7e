# What bounds a backlog, the load and the peak of memory

**The national backlog still takes 9.7 s, against a target of 3.** The reference network's takes about 5 s, where it took 6 to 10. One cause of the release's better figures is mended, and another has a fix that is not on main.

## The problem

After all seven crash, the national backlog took 10.9 s while half of the controllers' cores seemed idle. [Profiles showed no bound](highest-rate.md). On the reference network, the load was slower than the last release's, and the peak of memory two fifths higher.

So each controller logged its queues four times a second (03aeb5ec), and later wrote an execution trace of the six seconds after its start. A small program told the story of the last switches from the history: what they signed, sent and received, and when (297c5f58).
All three are in 9dd758a3. Each found a cause that no profile had shown.

Two set-ups were used:

- **Thirteen machines,** as in [where-the-time-goes](where-the-time-goes.md), with `hurricane+all-crash` and the seed 61002. One run of each build.
- **One quiet 32-core machine** without AVX-512, with `gen meridian --seconds 14`, `--rtt 10,20,25`, and all seven down from 1 to 7 s. Builds ran in turn, three times each. The load and the backlog fill that machine.

## Where the national backlog waits

This is c6, in seconds from when its folder was open. It took writes from 0.4 s. Counts are for a quarter of a second.

| s | Switches' messages read | Their reports; already saved | Held for its lane | Waiting for credit | Making blocks, ms | Datagrams lost so far |
|--:|--:|---|--:|--:|--:|--:|
| 0.3 | 12,821 | 4,781; 0 | 0 | 21 | 38 | 0 |
| 1.3 | 384 | 51; 19 | 2,452 | 0 | 233 | 7,000 |
| 2.4 | 3,307 | 1,436; 928 | 706 | 0 | 61 | 51,000 |
| 3.9 | 7,068 | 4,067; 3,219 | 263 | 0 | 100 | 102,000 |
| 5.4 | 11,800 | 6,971; 6,138 | 247 | 0 | 149 | 133,000 |
| 7.2 | 12,354 | 8,774; 8,039 | 185 | 0 | 113 | 142,000 |
| 9.2 | 5,513 | 4,217; 129 | 766 | 0 | 126 | 142,000 |

There are three phases, and none is bound by a window. No report waited for room in the lane after the first second, and next to none for credit.

1. **For 2 s, making blocks is full.** It takes 150 to 240 ms of each 250, for 12,000 to 40,000 reports a second, beside the start's own work. The heap more than doubles, with six collections in 3 s.
2. **Then the queue is in the kernel.** The log's queues are short, yet a new report takes 1.5 to 2 s. The switches' sockets hold 50,000 datagrams, and are full. Most of what is read is a retry of a report that has been saved since,
   and gets a receipt. The late answers bring more retries, and each controller took polls from 2,000 to 4,300 switches that thought themselves cut off.
3. **The last few wait for a timer.** Half of the outage's first reports were saved 2.3 s after commits resumed, and 99% after 4.5. The last took 8. Controllers had asked for 6 s of quiet, and I take it that those switches' reports or receipts were lost in the full sockets.

**The machines were not half idle.** In those seconds the controller took 4.4 to 5.4 cores, the tunnel, the kernel and the host's stealing about 1.5, and 1.2 to 1.9 were left. "Half" was a mean over a longer time.

**So 30,000 a second is not the highest rate.** It is what was left for reports by a controller that was starting, and reading about three times the messages that it needed. The highest steady rate has still not been searched for on separate machines.

## The sockets' readers

Eight goroutines read the sockets, and together used one core. In the trace they were blocked for 30 s of their 48: 22 on the four shards' locks, and 7 on the table of paths.
Nearly every waiter was woken by another reader, after 8.6 ms on average, though the work under the lock takes microseconds. A `sync.Mutex` that has been waited for for 1 ms is handed from waiter to waiter, and each must first get a core.

That trace is from a run which [the instrument starved](#wrong-guesses-and-spoilt-runs), so it overstates the waits. A starved drill on 12 cores showed the same.

| Option | Verdict |
|---|---|
| More shards | Each shard has its part of every room, so this would change the credit. Not built. |
| A goroutine and a queue for each shard | No reader would ever wait. But it adds a waking to each report on a quiet day. Not built. |
| **A lock that goes to whoever is running** (`internal/process/latch`) | **Kept.** It decides nothing differently. |

| One machine, seed 9104 | Mutex | Latch |
|---|---|---|
| Commits resume, s | 1.79, 1.73, 1.59 | 1.18, 1.11, 1.41 |
| Drained, s | 10.0, 5.7, 7.4 | 5.5, 5.4, 5.8 |

The latch's build also asked for 16 pieces of a view at a time. **The table is weak evidence.** With the next seed the latch's build took 8.2 to 8.4 s, because of the tail below, and resumed after 0.8 to 1.7. In an equally starved trace, the readers' wait for the shards fell from 22 s to 13, and became a wait for a core.
The latch is not fair. Nothing bounds one goroutine's wait, but for the lock being free most of the time.

## Quiet switches with no credit

On the reference network 99% of the switches were loaded after 7 to 10 s, and the controllers then idled for 3 s or more. Each of the last switches had a receipt, and signed its next report 6 s after that.
It had been told both of no credit and to keep quiet, and then [never got credit](bugs/quiet-switch-waits-for-credit.md). The last release does not ask a crowd for such quiet, which I take to be why its load is quicker.

| One machine, s | Without | A reminder for those told of no credit (kept) | The same, another seed | A reminder for every quiet switch |
|---|---|---|---|---|
| Seed | 9105 | 9105 | 9106 | 9106 |
| Drained | 8.4, 8.2, 8.4 | 4.5, 4.9, 4.4 | 7.0, 5.4, 5.0 | 5.7, 4.6, 8.7 |
| All but a thousandth are loaded | 11.3, 9.8, 8.0 | 7.6, 6.9, 7.5 | 11.8, 7.8, 6.9 | 7.9, 8.3, 7.8 |
| All are loaded | 12.8, 11.1, 10.5 | 10.3, 9.6, 11.1 | 13.1, 10.0, 8.2 | 10.0, 10.4, 8.6 |

The host was busy in the third column's first run. The wider rule (9dd758a3) gained nothing, and was dropped. **A handful of switches still wait out the quiet,** so the whole load gains only about a second.
Their last word of no credit may come from a home that asks for no quiet, after the others' reminders. That was not confirmed.

With both changes, on the thirteen machines:

| | Loaded, s | Drained, s | p99, ms | Datagrams that c1 and c6 lost | Switches' lag at p99, ms |
|---|--:|--:|--:|---|--:|
| Before | 62.2 | 10.7 | 8,627 | 19,000; 142,000 | 205 |
| After | 43.6 | 9.7 | 7,835 | 0; 49,000 | 819 |

That is one run each, and the machines differed: in the second, c7 lost 3.6 cores to its host and voted only after 19.5 s. Earlier loads took 36 to 66 s, and another pair gave 61 and 34. So it shows no harm, and no sure gain.

## The peak of memory

It is not the rarer collections. On the reference network the arena's slack is at its least in both releases, and most controllers peak at 500 to 550 MiB, as the release's do. **One or two reach 650 to 880, in the load.**

A head moves only when the newest certificate's block has been made. A controller that is a little slower than the others never gets there, and [may now go on](head-start.md#the-relapses) for 256 blocks where it gave up after 64.
It keeps every one with its view and its decoded reports. Its live heap went from 160 to 350 MiB, its head stood still for 3 to 4 s, and it then most often fell back to catching up.

The fix is ten lines: the core keeps one earlier certificate until its block is made, and moves the head there.

| One machine, 8 s of storm, seed 9107 | As it is | 9ec26ced |
|---|---|---|
| The highest peak, MiB | 804, 682, 606, 824 | 503, 532, 603, 589 |
| The most blocks made and not final | 186, 132, 51, 233 | 17, 35, 40, 46 |
| Controllers that fell back to catching up | 1, 2, 0, 2 | 0, 0, 1, 0 |
| Loaded, s | 14.0, 14.0, 9.1, 8.6 | 10.6, 9.5, 10.5, 8.2 |

**It was left out of 17bc9f12,** as there was no time for a campaign in the simulator, and has been applied since. See [the bug](bugs/slow-controllers-head-stands-still.md).

The national peak was not traced. The storm there has 1.3 to 1.5 GiB of heap and 0.8 to 0.9 of arena. The arena is at its largest while a whole checkpoint, which takes 10 s, holds an old version: 930 MiB in use, against 630.

## Wrong guesses, and spoilt runs

- **The credit's window,** whose floor over a slow commit happens to give 30,000 a second. The log showed nobody in line.
- **The room for tables.** With four times as much (77227825), the load took 13.4, 11.6 and 11.2 s against 13.4, 12.7 and 11.2. The quiet switches' tail hid any gain, so it is worth timing again.
- **The loop.** It is busy for 60 to 90% of the time in the backlog, but for 60% in the storm too. Turns grow as they get rarer.
- **Three runs on separate machines are void.** The loops that keep their cores awake were in another session than the drill, and Linux shares the cores among sessions before it looks at priorities. The controllers got a flat 2.8 cores with twelve threads ready.

## What to try next

| Change | Why |
|---|---|
| Land the moving head. | See above. It may also be why a restarted voter falls back to catching up in a storm. |
| Give no receipt for a retry that has waited in the socket for longer than the switch's timer, if one has been sent since it arrived. | Sending is the largest part of the readers' work, and the kernel gives the time of arrival. |
| End the quiet of a controller whose sockets have overflowed. | It cannot do unasked what it never heard of. |
| Restore the saved paths before the sockets are read. | The readers wait 7 s in all for that table's lock. |
| Let a starting heap grow at once to the size that the plan's services will need. | Messages are read up to ten times slower during a collection. |
