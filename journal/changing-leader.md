# Changing the leader in a burst

[quicker-failover](quicker-failover.md) supersedes the timers and the giving way that this describes.

## The problem

With the leader and its successor stopped 10 ms into each burst, the p99 on 4-core machines was 277 to 367 ms, against an aim of 180. A model on paper gave 134 to 169, and the
simulator, which has the wire but no cost for work, 139. A boot of all switches deposed honest leaders, and a plan change of 25,000 links had a worst window of 335 to 457 ms.
And one test of the simulator had had its limit raised from 210 ms to 220 to fit the product.

I expected the protocol's hops to be the cause. They were the smaller part.

## A timeline

A drill's history has the time of every send, batch, block, lock, commit and receipt. This is three failovers of `kill-bursts`, in ms from the fault. Two of the changes below were already made: the early acks, and the shorter silence.

| Step | The wire | Measured |
|---|---|---|
| The five enter the new term | 85–95 | 85–112 |
| They have made its first block | 95–120 | 109–136 |
| The first 1,700 reports are final | 125–140 | 154–192 |
| The whole burst is final | | 175–227 |
| From final at a home to the switch's verified receipt, median by site and home | 0–12 | **15 to 269** |
| A dead home's reports reach a live one, 90th percentile | 50–65 | 92–111 |

The tail was not the dead homes' switches. It was everybody's receipts. Each report of the burst passed the switch's 120 ms wait at about the moment when the new term began. So 4,000 reports were
sent twice more, put in two more lanes and answered three times. A burst is regional, so one host of simulated switches did most of that, and its copies went out up to 100 ms late. The same packets stretched
each of the new term's hops to 25 ms. A healthy burst's receipts take 3 to 10 ms.

## The copies

| Design | Verdict |
|---|---|
| A longer wait for all | Every switch of a home that withholds receipts would pay it. |
| The nearest home says "wait, the leader is being replaced" | A liar says so always. |
| The same, with the complaints as proof | They exist from about 90 ms, and the copies leave at 110. |
| Receipts for copies go last | The copies are still sent, and a liar that carries a report late gains the delay. |
| **Each other home declines its own copy** | Chosen. Lanes show every home which reports are due. It needs no trust, and its packets go while the cores have nothing else to do. |

The price is that a lying favourite has 240 ms, not 120, while a leader is late too.

A peer now also counts as silent after half a deadline if the leader has been overdue for as long. Making that the rule at all times would raise an alarm at each stall of a host.
The word of it was paced at 50,000 switches a second, which alone took 40 to 55 ms, and began again when the second peer fell silent. The pace is gone.

## The hops

A new term took complaints, then handovers and ids, then acks, then the cut and two rounds of votes.

| Design | Verdict |
|---|---|
| Lanes that outlive the term | It needs the positions after the lock's cut, which [lanes.md](lanes.md) avoided for good reasons. |
| The leader encloses the old batches by their seals | 200 signatures to check on its loop cost about what the hop does. |
| Owners send their next ids with the complaint | Works, but the voters know those ids already. |
| **Voters renumber the batches that they hold, and ack them as they enter the term** | Chosen. It is 30 lines, has no message, and is to the models an owner's id that came early. It also saves a dead owner's batches. |
| Handovers with the complaints | A handover promises to vote no more in the old term. Four voters often complain in a boot while the term goes on, and they would then have stopped it for ten deadlines. |
| An opening that each voter checks against its own lock, as in Tendermint | Safe, I believe, and one hop shorter. But a liar that gives one voter a last lock then wastes an honest term, and the stored form of an opening changes. Not built. |
| Applying the burst during the gap | A block's root depends on its height, time and order, which the next leader chooses. It could save the 15 to 30 ms that applying takes. Not built. Verifying was in the gap already. |

The test with two slow leaders went from 216.5 ms to 137.6, and its limit is 210 again. That is more than one hop: the second liar lets its first cuts out at once, and they now hold the whole burst.
The simulator's test with two paused leaders did not move from 139 ms, probably because the leader could enclose what little of that burst was left.

The deadline itself cannot be shorter, since a leader that stalls for 65 ms is meant to keep its term. But with two controllers down every complaint is needed, and in 4 of 8 failovers one voter's
own slow round trips had stretched its deadline by 10 to 45 ms (half of those runs had a sick host). It now drops that allowance if f peers, the leader among them, have been wholly silent and f+1 others complain.
My first rule asked only for a silent leader, and supplied the fifth complaint against an honest one in a boot.

## Why an honest leader is late

A build logged each turn of the loop that began or ended late, and ran two probes that slept for 3 ms at a time: a goroutine, and a separate process.
In three boots on healthy machines the separate process was 15 ms late twice, and never over 20. The goroutine was that late over 100 times in each, by up to 99 ms, and by 149 in a plan change. So the hosts were not starved, as
[lanes.md](lanes.md) had it. Go's scheduler was: it has no priorities, and with every thread busy it looks at the network only every 10 ms. The leader that fell in one of those boots had two turns of 28 ms, with waits between them.

| Design | Verdict |
|---|---|
| Collect garbage less often (`GOGC=300` on two of seven) | The stalls are often near a collection, but this did not lessen them, and doubled the memory. |
| Leave one core without jobs | Handshakes, hashing and routes have their own goroutines. [lanes.md](lanes.md) tried one worker fewer. |
| **Four spare threads** | Chosen. [runtime.md](runtime.md) had removed them for gaining nothing in a storm, which is still true. They are for the boot. |

These are one run each, in turn on one cluster. Each drill begins with a boot.

| | Spare threads | None |
|---|---|---|
| Complaints in two boots, and leaders deposed | 1, and 0 | 13, and 1 |
| The goroutine over 40 ms late in those boots | 11 times | 27 |
| Complaints at 80,000 a second offered, and leaders deposed | 1, and 0 | 4, and 0 |
| `pause-bursts`: p99, worst window, cores | 238, 246, 1.17 | 254, 273, 1.13 |

That is a modest gain on little evidence. The loop itself began late about as often with either, since it now shares its core by the kernel's rules.
In a calm storm the spare threads cost 0.08 core, 0.7 ms at the median and 4 at the p99, measured by switching them within one run. Two in place of four used 0.03 to 0.05 core less, and lost a leader in one boot of two. Four lost one in seven, under the first rule above.
So **a boot can still depose an honest leader**. The stalls that are left mostly come as a collection ends, and one boot drew 29 complaints without losing its leader.

T no longer doubles in a surge. Both overloads above ran without that, and deposed nobody. It is only recomputed for the longer tick and interval, to 93 ms.

T still follows the quorum's round trip, and it has to. In a boot a peer goes unheard for up to 196 ms while no process stalls for half of that. I take the rest to be the queue of the machines' tunnel, which the switches' tables share, but did not measure it.
One flaw is known: a voter's own stalls both stretch T and are left out of its clock, so voters that run for 3 ms in every 100 take 3 s to depose a leader.

## Where it stands

These are single runs of three or four failovers, on three clusters whose speed drifted. Each cell has the p99 and the worst window.

| Drill | With those first two changes | At the end | With two spare threads |
|---|---|---|---|
| `pause-bursts` | 331, 406 | 238, 246 | |
| `kill-bursts` | 425, 511 | 293, 318; and 406, 434 with one host stalling | 294, 319 |
| `isolate-bursts` | | 390, 412 | 304, 316 |

Three more runs had a sick host, and a p99 of 437 ms or more, up to 1,429 when the simulated switches ran a second late. With two controllers down, the slowest of the other five sets the pace.

**The aim of 180 is missed.** In the best run the reports were signed up to 8 ms before the fault, the complaints came at 80 to 93, the term began at 98 to 107, and its opening was signed at 120. The first blocks were final at 170 to 180,
the whole burst at 190 to 210, and the receipts took 10 to 45 more. The two designs that were not built might save 20 ms each, which is still short.

Kills are slower than pauses from the first lock on, with a third more work on the switches' hosts. I suspect the 10,000 redials that begin as the connections close, and would try a longer first pause for a switch that still has a home.
Once the receipts pass 240 ms the copies come after all. The cut-off controllers were not traced on a healthy cluster.

## A large plan change

The client gives a change to all seven, and each put it in its lane: 42 transfers of most of a megabyte, each ahead of that lane's reports. The first home to finish verifying had it cut at once, and
every report then waited for the fifth, which took up to 300 ms longer. After the commit each home proved their new links to all its switches, in the queue that receipts use.

Now the homes take turns, the first waits too, and the news is paced. In one run each the worst window went from 342 ms to 219, and reports signed around the commit waited 58 ms at the median, not 280. The three changes were not timed apart. A later run on sick hosts, which the lab refused for its clocks, gave 475.
The change itself commits about 0.4 s later. Voters could instead withhold their acks until they have verified it, but the owner's own reports would wait behind it.

## A leader near a quorum

The simulator's median from a report at its home to the commit there, at 5,000 a second:

| Leader in | dc1's switches | dc2's | dc3's | All | p99 |
|---|---|---|---|---|---|
| dc1 | 17.2 | 26.9 | 36.3 | 26.9 | 39.1 |
| dc2 | 27.0 | 17.3 | 34.7 | 27.0 | 37.6 |
| dc3 | 36.2 | 34.8 | 27.1 | 34.1 | 39.1 |

So there is 7 ms to gain at the median in two terms of seven, and nothing at the p99. [lanes.md](lanes.md) had declined it because liars could answer one controller slowly and another quickly.
The answer is to compare bounds: the least that the leader's own round trip can be, with f peers left out, against a claim that f+1 peers make. The nearest honest controller then never resigns.
Changing the order of leaders was ruled out, because a header names its proposer and old blocks must still verify. For the same reason a successor may still be in the leader's site.

What liars keep: if the far site's leaders are followed by a liar, it leads sooner than it would have. And they can prevent the gain by not voting.

## As built

These are the details and figures of the design as it stood at 47547c68.

### A leader near a quorum

A leader that is far from the others slows every commit. So the controllers tell each other their shortest round trip to a quorum, and one calls itself *far* if three
claim one that is over R/5 shorter than its own. It is then passed over when a term ends, unless only far ones are left. No term ends for that reason, so list a central controller first.

A liar can give up only its own turn, because one of the three claims is honest. Liars could also answer late, to make a controller seem far. So it
compares the claims with the round trip to its second nearest peer, although a quorum needs four. Load has no effect, because it goes by the shortest that it has seen in the epoch.

## Details at 0dd39ee7

### The leader's deadline

    T = 2R + 2·tick + interval + 16 ms

R is the plan's `--round-trip`, 25 ms by default. A tick, between batches, is 2 ms. An interval, between proposals, is 5 ms. A heartbeat is 50 ms.

| A leader that owes a proposal, and | Gets | R of 25 ms | R of 60 ms |
|---|---|--:|--:|
| sends proposals | T | 75 | 145 |
| has left out one of the voter's own batches | T from when that was sent, and at least T − R/2 or the default's T | 75 | 115 |
| names no batch, though all others have acked one. For 250 ms the last leader's ack is not needed. | T − R, and at least the default's T | 75 | 85 |
| says nothing at all | the default's T | 75 | 75 |
| fell silent within a heartbeat of another controller, while a quorum talks on | half of that | 38 | 38 |

| While | T is |
|---|---|
| peers answer slowly | at least twice the longest that a quorum took to answer one of the last ten pings, up to the promise. Two that fall silent together get this only in a surge. |
| hosts stall by turns | three times the longest stall that four peers have each had in the last 3 s, up to 200 ms |
| f+1 terms in a row have been short | doubled, until a leader has kept the plain T for 500 ms |
| there is a *surge*: over twice the promised rate, with an excess of 1.5 s of it | 93 ms, since the tick and interval are tripled. No latency is promised then. |

| A controller sends a timeout vote when | After |
|---|---|
| the leader owes a confirmed proposal | the time above |
| no block is certified, leaving out the time that it spends making blocks itself | 10 T |
| the leader has resigned, lied or closed its connection, a peer has shown proof of its lie, or it had stopped answering before its term began | at once |
| the term's first block holds a view-change message from a controller that has since lost its memory | at once |
| the leader's block time stands still, or is over 10 s from its own clock | the promised latency, or two of those in office |

With its timeout vote a controller also votes to skip the next leaders that are silent, lying or not voting. So it does, if another is left, with those that are far from a quorum, or have not acked the batch that the leader is late with.
