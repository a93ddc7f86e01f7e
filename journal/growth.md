# Growth: what broke with scale

All runs here were on separate virtual machines in three sites, with 4 cores for each controller. Each figure is one run
unless it says otherwise. The current figures are in journal/runs/growth.md.

## More controllers

The first storms of 20 s gave a p99 of 276 ms with 4 controllers, 355 with 7, 796 to 855 with 13, and 1,215 with 19. CPU
did not explain it: every controller used 1.3 to 1.5 cores whatever their number. The logs did. Each burst deposed an honest
leader, and then its successors too, about 125 ms apart, until the deadline doubled. That takes f+1 short terms, so the stall
grew with f.

Two changes were tried with 13 controllers, on one set of machines:

| Variant | p99, ms | Leader changes |
|---|---|---|
| neither | 1,100 | 7 |
| A: a home waits a further deadline before escalating what a peer has escalated | 943 | 8 |
| B: while more is overdue than the promised rate brings in a deadline, an entry is late only after two | 486 | 3 |
| both | 427 | 1 |

My guess had been that the copies were the trouble, since f+1 homes each send an overdue report to n-1 peers. A alone shows
that at this size they were not. Neither variant was committed. Commit 1ae4722, made meanwhile for seven controllers, has B's effect, and
judges a leader busy by evidence that it cannot bring about by stalling. A is too small a gain to tell from noise, and would
give a lying home a way to delay escalation.

That commit brought 13 controllers to 328 to 417 ms, and left 31 at 10.5 s, where the copies did matter: in one burst every
controller led in turn, as 11 homes forwarded the whole backlog to each. Two changes were made together, and neither
touches a cluster of seven. A switch hedges to three homes, and then to one more every 70 ms. Each home escalates 7/n of what
it did. In storms of 20 s, one after the other:

| 31 controllers | p50, ms | p99, ms | Leader changes |
|---|---|---|---|
| without | 702 | 5,506 | 22 |
| with, and with the rest for reads below | 85 | 1,622 | 3 |

It is still a miss. The price is that a switch whose first k homes all lie, for k of 3 or more, waits 70·(k-1) ms. Neither
that, nor 13 controllers with these changes, has been measured.

## Ten times the network

Booting 120,000 switches at once failed three times, each for its own reason.

1. **Handshakes that nobody waited for.** A controller admits 1,200 connections a second and had 51,000 to admit, while an
   agent gives up after 15 s. With real sockets the kernel's bounded backlog keeps the queue short. The lab's shared
   connections had no bound, so the controller came to each stream after its dialler had left. Dials now wait on their own
   side (7880fdd). This was a fault of the lab alone.
2. **A stale moment sent everyone away.** The next run was not done after 240 s. One controller turned stale 53 times and
   saw 40 terms. In its profile, garbage collection took 28% of the CPU, mostly as assists in goroutines that were reading
   reports, and checking signatures 5%. Each stale moment refused every report that waited at the gate, and they all came
   back when it ended. Large reports now keep their places for 10 s (6d10716). I expected that to cure it. It did not: the
   next run turned stale 43 times in its first 100 s, and had less on disk after 210 s than the one before.
3. **Waiting looked like being stuck.** After three resends, about a minute, an agent whose report was still waiting started a
   new boot, which throws away its links' handshakes. That was nearly all that the switches' logs held. The guard against it
   looked only for refusals as busy, which the gate had made rare. Proofs from a home that has lately refused as busy or stale
   no longer count (86ab108).

To get at the steady state, the lab learned to boot switches in waves. With 5,000 every 9 s, before the third fix, the cluster
kept up for about two thirds of the network and then fell behind for good. Snapshots of 600 MB were by then written back to
back, and took 18 to 27 s each.

With the third fix, and 5,000 every 13 s, the load finished in 324 s and no switch started a new boot. Both changed at once, so
I cannot say which mattered, and booting all at once was not tried again. The second change stays on its reasoning alone.

The storm that followed lost nothing, and missed the promise tenfold: a p99 of 4.9 s, with 30 changes of leader. In one
controller's profile the collector took 47 of 245 s, the event loop 34, routes 32, signatures 25 and applying blocks 17. So
collecting the heap, which held the view and 51,000 sessions, cost more than any of the real work. No fix was tried.

## One process for each switch

On three 8-core machines fewer than half of the processes had started after two minutes. Each dialled its 30 or so
neighbours every 50 ms until they were up, and woke 30 times a second to poll and flush. Dials now back off, and a quiet
process wakes a few times a second (b0a5e17). The run that passed had 28 machines; three were not tried again to the end, as
that attempt died on a port that the scripts around it were using.

## Commands

At the reference size the slowest commands were `audit` (11.9 s), `export csv` (4.3 s) and `import` (3.6 s). `trace` took
1.5 s for a few hops, which was the surprise: it fetched and proved the whole plan again at each one. The client now keeps the
last plan, and compares the plan's head record to know that it still holds. The audit follows each switch's packets on its own
goroutine, and reports in the order of the switches as before.

Afterwards `trace` took 0.85 s and `audit` 10.1 s. In that second pass `import`, which had not changed, took 6.2 s, so the
machine was slower and the size of the audit's gain is not known. Reading the flows takes 2.4 s of it at least.

## Reads against commits

Reads had half the cores whatever else was going on. With a client asking as fast as it could, a storm's p99 rose from about
280 ms to 1,046. Now a read's turn ends with a rest while over 500 entries are pending. On a later commit, in turn with, without
and with that rest, p99 was 465, 499 and 263 ms, with 2, 8 and 2 changes of leader, and 23,000 to 25,000 routes a second each
time. That is thin evidence. It was kept because it cost no throughput. A fixed smaller share was not tried.
