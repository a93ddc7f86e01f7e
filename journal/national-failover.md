# Two crashes at each national burst

The aim was a p99 within 500 ms in every 5 s, with 120,000 switches, 20,000 updates a second, round trips of 25, 45 and 60 ms, and the leader and its successor
crashing at each burst. **It is still missed by seconds.** The rules now allow it when work takes no time. One 32-core machine that also runs the switches has too little CPU for this code.

## The round trip as a setting

R was a twentieth of the promise, so 60 ms needed a promise of 1.2 s. A plan may now state it, up to an eighth of the promise. One that does not keeps its bytes and hash.

That alone makes T 145 ms, which a dead leader would cost in full. But distance shifts a leader's messages, and leaves no gaps between them. So a leader that owes a cut and is also silent
gets T less the part that is only for distance. The p99 of `TestDelivery` with c1 and c2 crashed, over three seeds, fell from 380 to 336 ms. It fell because the measured round trips used to stretch T.
A leader that stalls and goes on talking gets all of T, which is more than it had at these distances: twice the quorum's round trip, or 90 to 120 ms. By the formula, two in a row can hold a report for about 0.9 s.

## Windows

A lane held 2,500 reports, and each such slice paid for a commit. A plainly wider window would let a liar put that many more forgeries ahead of honest reports, so I did not build it.
Instead a report leaves the window's count once it is verified and has counted as load. That count already existed for surges: a report counts once, and a stolen key 100 times a second.
What a liar can add is still W. The whole is bounded by the promised rate times the promise, so default clusters behave as before.

The owner keeps to the same rule. Otherwise the switches' retries, which earn nothing, would fill its lane with copies that voters take one W at a time.
A lying standby can show a burst's reports first, so that the honest lane earns nothing. That should only bring the old slices back; no lie plays it at this size.

Simulator, promised rate 20,000, single runs, in ms. "After" had the spacing below too, which is its cost in the first row.

| Reports at one home, two others dead | Before | After |
|--:|--:|--:|
| 1,000 | 139 | 148 |
| 9,000 | 389 | 185 |
| 29,000 | 1,035 | 386 |

With real agents, 10,000 changes a second, and c1 and c2 crashing 10 ms into a burst; the 90th and 99th percentiles of that half second:

| Burst | R alone | And spacing | And earning | Earning without spacing (kept) | All three, and first retry at 400 ms |
|---|---|---|---|---|---|
| 14,400, even | 277, 392 | 297, 396 | 269, 336 | 267, 300 | 268, 331 |
| 14,400 in the leader's site | 380, 443 | 384, 472 | 275, 422 | 274, 342 | 276, 414 |
| 14,400 in the far site | 367, 489 | 370, 511 | 256, 382 | 255, 376 | 255, 380 |
| 28,800, even | 389, 509 | 392, 512 | 266, 309 | 269, 304 | 267, 301 |
| Copies sent for each report of that one | 5.3 | 5.3 | 5.3 | 5.3 | 3.0 |

**Spacing** (the commit "Space batches so that a lane's count outlasts a change of leader", reverted) doubled the tick and the interval at long round trips, and spent the second half of a lane's 128 batches more slowly. I expected that count to run out in a change of leader, and
the table does not bear that out: with free CPU it only costs. It also lengthened T by 9 ms, which the test of a lying leader with a lying home caught. It should halve the blocks' fixed cost in CPU, but that was not measured by itself.

**A later first retry** saves two fifths of the datagrams, but gives the time to a carrier that withholds receipts. It was not taken.

## Real processes

The first 30 s of `national+no-services+crashes`, seed 4, with all three changes, so also with the spacing that has since gone. The full size ran on a 32-core AMD EPYC virtual machine, and the smaller on 11 cores. No run lost an update, failed a read or broke a rule.

| | 36,000 switches at 7,000 a second | Full | Full, profiled |
|---|--:|--:|--:|
| p50; p99; worst 5 s, ms | 168; 518; 669 | 701; 10,772; 12,861 | 291; 4,615; 5,701 |
| First vote after a start, s | 1.3 to 2.8 | 5.8 to 9.1 | 4.2 to 8.2 |
| Cores in use, of which the switches' | 10.0, 2.6 | 28.8, 9.6 | 28.7, 9.7 |
| The harness's lag at p99, ms | 102 | 2,755 | 1,378 |
| The host kept the cores waiting, s | | 115 | 3 |

The commit before these changes (ee03f1fa) did not finish its one run in 270 s, on a disturbed host. **So no gain is shown on real processes.** These runs also predate the later work on copies in an overload. No wipe was timed.

The first full run was 4 s behind from its first second. In the second, the seconds of the first two crashes had a p99 of 414 and 647 ms, so the failover itself is no longer the worst part. These are:

- **Restarts on a full machine.** Opening the folder took 1.7 to 4.4 s, and catching up 1.7 to 3.5 s. One controller was not voting when the next two crashed, which made an outage of 1.6 s.
  Checkpoints that take 0.2 s at rest took 3 s, and each restarted controller wrote one around its first vote.
- **Switches that boot.** In the smaller run the hurricane's returning switches took 220 to 270 ms at the median with all controllers up, and 470 to 540 with two down. In the same seconds other updates took 120 to 230.
  With its nearest home dead, such a switch pays four long round trips before its first report: TCP, TLS, the cookie and its enrolment. Sending the enrolment with the cookie would save one.
- **Retries.** A failover outlasts the first wait of 240 ms, so most of a burst is sent again just when CPU is shortest.

The controllers' profile is flat: datagrams 17%, signatures 9%, the collector 8%. With cores of their own the aim is [missed by much less](national-on-separate-machines.md).
