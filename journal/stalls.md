# Three attacks on the promise of latency, and a drill that blamed the wrong thing

A review of eb3a524 found three ways for liars to hold reports past 500 ms. The machinery that they attack is to be replaced,
so the aim was the smallest sound fix for each, with no new excuse, and attacks that outlast it as named lies.

Figures are from the simulator at 500 reports a second, promised and offered, with 3 s of lying.

| Lie | Before | After |
|---|---|---|
| `outrun`, one liar | never deposed; p99 2,369 ms and growing | p99 117 ms |
| `outrun`, the leader and its successor | never deposed | p99 394 ms |
| `jam`, two followers | term 8 after 3 s | term 1; p99 22 ms |
| `postdate` with rival rejoins, leader and successor | p99 692 ms | p99 215 ms |
| `postdate` with rival reports, leader and successor | never deposed; p99 645 ms | p99 238 ms |

## Outrunning

With one liar and two controllers kept in catch-up, four are left to complain, and five are needed. A controller that was
behind excused the leader, dropped escalated reports, and restarted its clocks each time that it landed.

- **Chosen:** one that cannot judge joins f+1 complaints, of which one is honest. That needs no timer and no number.
- **Also chosen:** catching up restarts no clock. Otherwise a leader could rotate its victims, so that nobody's clock ever ran
  out and there were no f+1 complaints to join. That variant is argued, not played; a test of the pool covers the rule.
- **Not taken:** refusing blocks more than a window above the last lock. A voter that is only late sees the same thing.

Two outrunning leaders in a row are the worst case left: on real processes on a crowded machine the longest gap was 563 ms.

That run also showed a false verdict. The checker's `in-flight` rule blamed an honest leader for dropping blocks that a liar
had proposed far past its window, which it drops on purpose. The rule now skips a liar's blocks.

## Jamming

The root is that a voter could time a report which an honest leader would not hold. The leader kept a switch's 128 lowest
positions, and the next boot sorts after any number of reports of the present one.

- **Not taken:** evicting reports that follow a gap. The thief can fill the places with reports that follow none.
- **Chosen:** a report within 32 steps of the final position always has a place. Voters time only those. There are about 560
  such positions, and each peer's room still bounds the bytes.

Writing the test for a chain with no gap found two relatives. The leader proposed all of the old boot before an overdue boot
that needs none of it, and a peer's queue of overdue reports lost its turn when it found the block already full. Both are fixed.

Left open: a leader that sees a commit later than a voter measures the 32 steps from an older position, for less than a round trip.

## Postdating

The first guess was that the fault lay in rejoins costing no allowance. Rival reports under a stolen key do the same, and were
worse. The root was that overdue entries shared the queue of blocks' entries, whose jobs count as the voter's own lag. They now
have a lane for each sender. A peer also gets only one rejoin for each member verified at a time.

That alone left p99 at 437 ms with one lying leader and 548 ms with two. A block that a voter would not check yet still marked
its entries as proposed, which earns the leader a second deadline and puts off escalation by a third. The voter now does not look
at such a block, so postdating is plain delay: 147 and 238 ms.

The lie moves its replica's clock, since the root depends on the block's time. That clock is slewed back, never stepped.

## Judging a run with a stolen key

- **Not taken:** a spare switch that exists only to be robbed. It would hide what the real agent does.
- **Not taken:** excusing all of the robbed switch's updates and state. That checks nothing.
- **Chosen:** the thieves lose the key at the end of the schedule, and the agent must then mend everything. Only the latency of
  its updates is left out. On 40 switches they were enough to lift the worst window's p99 to 506 ms with no leader change.

## The drill that gave up

A drill once reported 15,600 violations that were none. There were three causes, one behind another.

1. Headway meant that fewer switches were waiting. In a long backlog every switch waits until near the end. Counting all
   receipts would let a switch that reports for ever hide one that is stuck, so only receipts at switches that have not yet settled count.
2. On one machine the export named no version, and was judged by the end of the log, which had gone on. Each export now holds
   its version.
3. The final state was compared with the workload although the log was behind it. The checker now reads from the history
   whether the switches had settled by that version, and if not says that once.
