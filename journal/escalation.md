# Timing the leader without deposing it under overload

This was part of the ordering up to 3a5b58a. [Lanes](lanes.md) replaced it.

## The problem

A leader can censor one switch, or throttle a storm, while certifying blocks on time. So homes escalate
a report that is not soon in a block, and everyone times it. But under overload every report is late,
and the leader is doing all it can. Deposing it then turns a backlog into a collapse.

The first design bounds the damage with K: each controller times at most K of work, oldest first, with
K per deadline twice the promised rate, and the leader keeps room for everyone's K. On paper, before
building it: K is 1,000 reports at a deadline of 100 ms, seven controllers can time 7,000 different
ones, and about 40 ms of the deadline goes on message delays. The leader would have to apply them at
over 100,000 a second, twice its target capacity, exactly when it is overloaded.

## Options

1. **A smaller K.** Then a leader can hold the cluster below the promised rate and never be late.
2. **Excuse a leader whose blocks are full.** One stolen switch key fills them.
3. **Count what the leader has done for me towards K.** A controller escalates and times at most K,
   less the work of its own pending entries that became final in the last deadline, and never less
   than K/16. A throttling leader serves little, so it faces the whole K. An overloaded one serves
   more than K, so it faces only the oldest few, which it takes first. A censored report soon is the
   oldest. Chosen. Real machines then changed how the leader's work is counted: see leader-window.md.

## Other choices

- **Deadlines run on a clock that stops while the controller does.** A gap between two steps counts
  for at most 25 ms. A paused controller would otherwise wake, find the leader late, and complain; a
  stall of the whole machine would make all seven do so.
- **Senders share signature batches.** The design kept them apart, so that a forger slows only itself.
  At 5,000 reports a second, gathered for 2 ms, a sender has one or two new signatures, and a batch of
  one costs twice as much per signature as a batch of 64. So senders in good standing share; a peer
  caught in any lie is not listened to for a second, and a switch that forges is kept apart for good.
- **A batch's own signature is checked only to build a proof.** If all its entries are good, nobody
  cares who signed it.
- **Block time is bounded by the voter's clock plus 10 s**, the one local test in the voter's check.
  Without it a leader could end every drain by dating a block next year. The block is left unchecked,
  not rejected, so skew costs a leader change at worst and blames nobody.

## Whose time is it?

### The problem, again

After all of the above, one healthy storm in three still changed its leader, and every load did, up to
eleven times. In a run with two forgers the burst's p99 was 531 ms, and the forgers had little to do with
it: their honest successor was deposed 100 ms into the burst.

I printed the state behind each complaint. Nearly all were about an entry that was already in a block, at a
controller with five to twenty blocks in flight. The leader had done its part. "Busy", which was meant to
cover this, is a rate, and a starved cluster never reaches that rate.

### Options

| Option | Verdict |
|---|---|
| Lower the rate that counts as busy | Not built. A steady storm would then give every censor 3T. |
| Complain only if the leader has put newer entries first | Not built. With hedged reports a home cannot know which reached the leader first. |
| Peers say in their pongs that they lag | Not built, and not needed: see below. |
| Send a late block on to the peers that have not voted | Not built. It copies the largest messages under overload. |
| Each controller takes its own lag off the leader's clock | Chosen. |

A round is slow only if more than f controllers are slow, and then fewer than a quorum are left to complain. So
a purely local excuse is enough, and nobody has to be believed. But liars do not complain about each other, so
an excuse that a leader can induce in a single honest controller protects it. Each excuse is therefore bounded: it needs
load from eight switches or more, it slows the clock to an eighth and does not stop it, and nothing extends the
3T for getting an entry into a block.

The test bed was `tenth` at 1,500 updates a second with bursts, the whole drill on six cores of a machine whose
load average was 55 to 150 from other work. So these are single, noisy runs, and they show the order of the steps
more than the size of each.

| Step | Changes of leader in the load | In the storm | p99, ms |
|---|---|---|---|
| Before | 4 | 9 | 424 |
| Own jobs, syncs and loop excused; a sample escalated | 8 | 0 | 176 |
| A new leader's backlog metered; silence counts only from before its term | 3 | 0 | 169 |
| Slow pings excused; a doubt is repeated for 250 ms, not 1 s | 2 | 0 | 301 |
| Slow pings excused in proportion (load average 150) | 2 | 3 | 1,220 |
| A controller that has lagged for a quarter of 5T gives 3T | 0 | 0 | 247 |
| An entry in a block gets 2T | 0, and no complaint | 0, and no complaint | 184 |

Two guesses were wrong. I expected a controller's own lag to explain a slow round, and it explained about half:
the leader lags, then this voter, then another, one after the other. And I first lowered the time for "silent",
which made things worse: each new leader was sent every home's whole backlog, went quiet while it parsed that, and
was skipped, five in a row.

The first test of "a few switches" reused the per-switch credit of "busy". Four reports of 128 flows exceed that, so
it failed in the simulator's overload test as soon as the window grew. A switch now counts up to a sixteenth of the load.

### A sample

Each home could escalate at twice the promised rate, so seven could at fourteen times, and a burst was all copied before
the leader counted as busy. Stalling and censorship show in a sample just as soon. Only throttling needs volume. So a
home escalates about ten reports at a time, and opens up to the old rate after T/2 of lateness that nothing explains.
That gives a throttler T/2 once in each spell. Escalating hashes was not built: a peer cannot start a clock on a
report that it has not verified.

In the simulator, a burst of 1,200 reports on slow disks made 65,280 copies and three changes of leader before,
and 608 copies and none after. A leader that gets nothing but what is escalated holds the slowest of 4,000 reports a
second to 57 ms, against 45 before.

The old review walked every pending entry every 5 ms, a fifth of the loop at 30,000 a second. Entries now wait in lines,
and only the heads and what is timed are looked at.

### Sooner for a leader that does nothing

T + 25 ms ran from the last certificate, which comes a round after the last block, and doubled if the leader had been
busy. A leader with nothing in flight needs no time for votes, so it now has 0.7T from its last block, if all is calm. A
successor that is silent too is complained about in the same breath. In the simulator, with the leader and the next
killed at 1,000 reports a second, the slowest report took 212 ms, then 164 with the first change, and 150 with all.
Of that, about 80 is the wait, 25 the complaints and handovers, and 45 a commit by the five that are left. I did not try
less than 0.7T: idle heartbeats are 50 ms apart, and hiccups of that length were common on the shared machine.

With real processes, a leader that was stopped while it sent a block left that block in flight at its own site, whose
complaints came 50 ms after the others. Saying nothing at all now counts as idle too.

In the comparison's trial with two stopped nodes, p99 stayed at 180 ms (two runs), which I did not expect. The leader was
no longer the cause. Each switch whose favourite home is stopped waits out its hedge once, 120 ms by then, and they are well
over 1% of the reports. With the hedge set to 45 ms, as an experiment, one run gave 113 ms. That hedge would copy every burst
to all homes. Having the live homes tell their switches of a silent peer would avoid both, and was not built.

### What it costs

A creeping leader has until T to show a block, where it had until T to get it certified. The lab's liar was made to use
that, and the slowest report in the simulator went from 111 to 162 ms, for the second or so until it is deposed. A
leader that shows blocks early to one honest controller could reach 2T, for an eighth of the time. No liar does that yet.
Slowness in spells now adds up: a slow tenth of a second costs seven, and any other pays back one.

## Offenders' votes

Any offence had a peer banned from the mesh for up to 8 s. Two forgers or false accusers were thus as good as dead, and
the slowest of the other five set the pace. One stall of one of them stopped everything, which is the likely cause of a
gap of a second under `accuse`. Worse than dead: as each ban lapsed they turned fresh, called their switches back, and
went stale again. One run had 10,657 reports refused as stale, and 2.28 sends for each report.

An invalid entry now costs its sender only its batches and blocks. Its votes are cheap to check, and count. Its pings are
answered as if by a non-voter for a little longer than that, so it stays stale. At first they went unanswered, and a liar that had
just stopped took that for congestion, and held back the fifth complaint about a paused leader for 200 ms. A like run had 4,542 refusals
and 1.46 sends, though the agents' rules changed in between too. A liar that wants to can still
be mute, so this does not improve the worst case. It only stops us from doing the liar's work.

## Drills after these changes

One run each of 12 s with one burst, `--rtt 10,20,25`, on the shared machine at a load average of 30 to 90. Other work on
the cost of reports landed in between, so the gain is not all from this page. The healthy p99 was then 166 to 193 ms on a quiet machine.

| Drill | Network | p99 / worst 5 s / longest gap, ms |
|---|---|---|
| Two forgers, before | `meridian` | 480 / 499 / 140 |
| Two forgers | `meridian` | 235 / 246 / 80 |
| Two false accusers | `meridian` | 202 / 207 / 90 |
| c1 and c4 mute and censoring | `meridian` | 182 / 203 / 59 |
| A leader that proposes every 2 s | `tenth` | 133 / 146 / 123 |
| Two such in a row | `tenth` | 287 / 321 / 262 |
| Two such, starting in the burst, before the last two changes | `tenth` | 383 / 411 / 337 |
| One killed, and the leader paused 20 ms after a forger stops | `tenth` | 212 / 331 / 165 |

A run with 31 controllers said little: the load average reached 196, p99 was 3.6 s, and two exports lost their
connections. It had one change of leader, but up to 10,000 escalations a second while the leader alone was starved.

## Attacking the excuses

Every excuse above was added to save an honest leader, and no liar had tried to claim one. Reading them as a liar would gave
four attacks. Each was built before its remedy, and played in the simulator: seven controllers, a leader and one accomplice,
1,300 reports a second against a promised 1,000, for 6 s. Computing is free there, so the liars were given lag for nothing: all five
honest controllers stand still for 20 or 28 ms at a time, and run for 3. The figures are the slowest report in ms, and when
the leader was deposed.

| Attack | Stall | Before | After |
|---|---|---|---|
| none | 0 / 20 / 28 | 25 / 103 / 141 | the same |
| Show blocks to only f (`tease`) | 0 | **641**, at 2.3 s | 175, at 0.5 s |
| | 20 / 28 | 798 / 892, at 2.4 / 3.4 s | 668 / 862, at 2.0 / 2.9 s |
| Pass hoards off as bursts (`hoard`) | 0 | 298, at 0.7 s | 231, at 0.6 s |
| | 20 / 28 | 361 / 429, **never** | 358 / 421, at 1.9 / 2.5 s |
| Serve only what is escalated | 20 / 28 | **615 / 4,008**, never | 231 / 339, never |
| `censor` | 0 / 20 / 28 | 175 / 394 / 519 | 175 / 415 / 518 |
| `creep` | 0 | 159, not in 6 s | 162, at 1.2 s |

So the doubt was right, and the worst attack needed no lag at all. My first stand-in for lag, slow jobs, was useless: it made a
true overload, with 757 ms and no liar.

- **Showing blocks to only f.** A term needs all five honest complaints, and an entry in a block gets 2T or 3T. Two voters' prepares
  are too few to make the rest fetch the block. But then f+1 honest controllers have not seen it, and complain. So a controller
  that hears f+1 complaints drops its excuses. Joining unconditionally, as in PBFT, would let two liars and one unlucky voter
  depose anyone. A strained voter first joined at 2T, as in the table. In a load on a starved host it then gave two of the five complaints
  against honest leaders, so it now waits 3T.
- **Hoarding.** "Busy" is a rate over 2T, and a leader can make that rate from its own backlog. What it cannot fake is having
  no room: blocks in flight get certified. So time with little in flight is counted by itself, busy or not.
- **Throttling.** A strained home never escalated more than a sample. It now waits three times as long, and then does.
- **The lag itself.** Copies of reports that have just committed, under a root from before, prove nothing and were limited only to 130,000 a second.
  They now have an allowance in proportion to what commits. That was not enough: with real processes, decoding and dropping
  them took a controller from 1.2 to between 1.5 and 1.7 cores. So going far past the allowance is an offence.

It took four more tries to get that right.

| Flaw | Found by | Mend |
|---|---|---|
| A stolen switch key could use up an honest home's allowance, with reports that are overtaken on the way | Reading | An entry's first copy is free, and one in 256 of those is verified |
| Any other ignored message cost as much | Reading | A second allowance. It first counted new blocks too, and stopped the runaway leader's test before its attack |
| Any commit between two batches hid the overdraft, so the ban seldom came | A drill, p99 571 ms | A batch that is cut short counts |
| An echo came back from each ban with a full allowance | Two echoing followers on 4-core machines, p99 391 ms | A minute on a sixteenth of it, and no hearing: 210 ms |

The allowance showed that honest controllers were not modest either. One that was cut off sent every late entry again at each
heartbeat: 13,650 copies in half a second in the simulator. They waited in its sockets and arrived when the cut ended. It now repeats 16, and
32 KiB on average: with no bound on the bytes, honest controllers banned each other 6.6 s into an outage, which a second reader found.

Still open: with free lag a teasing leader passes 500 ms before it goes, because T is then 150 ms and it gets three. A lower
cap would depose honest leaders on busy hosts, and was not tried. Fetches of blocks, at 160 MB a second for each peer, are another way to take a
loop's time, and no liar tries them alone.

## Leaders that stop

The mix of crashes had a p99 of 293 ms. One burst is 1.3% of that run, and four bursts meet a fault, so they alone set the p99.

| Fault | New term after, ms | Why |
|---|---|---|
| Leader killed, paused or cut off while all is calm (six times) | 81–87, and once 115 | 70 of silence, and the complaints' way |
| Leader rolled back | 120 | two voters were not calm |
| Leader paused in a burst | 196 | a busy leader had twice the time |

The first block came 12 to 26 ms into the term and was certified 14 to 62 ms later, which is what the round trips and the backlog allow. Sending the
backlog again took 15 to 20 ms. Returning controllers cost nothing. So only the noticing was changed.

- **Silence is not slowness.** A busy leader still votes and answers. In a minute of storm, at a load average of 30 to 40, it stored no block or vote for over 25 ms
  just once, for 53 ms. In the load it did so for up to 187 ms. So the limit is 60 ms, and grows with the hiccups that a controller has seen.
  I did not go to 50 because of that one gap.
- **A closed connection** ends the wait at once. I expected that to make a kill nearly free, and in the simulator it does: 72 ms for the slowest report with two
  killed. With real processes the first peers heard of it after 24 to 55 ms, and others not before their 60 ms were up. The kernel
  has a gigabyte and thousands of sockets to free, which is the likely cause.
- **A deaf leader** is heard, and so passed both tests; a burst waited 470 to 544 ms. It now resigns when it hears at most f peers, and a successor that
  does not answer pings is skipped. In the simulator the slowest report takes 196 ms. A strained leader does not resign, and its deafness
  soon strains it, so on a busy host this can miss.

## Thirty-one controllers escalated all the time

I had listed pings, complaints and forwarded copies as suspects. Counting one voter's messages in the simulator, at 1,500 reports a second and no fault, showed something else:

| Messages a second | Votes | Blocks | Escalations | The same, at the leader | Pings and pongs |
|---|---|---|---|---|---|
| 7 controllers | 2,448 | 204 | 0 | 0 | 240 |
| 31, before | 5,286 | 88 | 1,249 | 3,194 | 1,200 |
| 31, after | 2,827 | 47 | 0 | 0 | 1,200 |

A home's patience was a round trip and 15 ms, but 31 controllers cut a block every 22 ms. So healthy reports were late, and
the leader, hurrying them, cut twice the blocks. Patience now grows with the interval. Fewer pings would save at most a seventh of what is left, and
make a starved controller turn stale sooner, so they stay.

With real processes the gain could not be measured. One pair of runs on `tenth` gave a p99 of 1,482 ms before and 1,031 after, but other work left the
controllers 0.54 and 0.67 of a core each. Reports' signatures were 25% of the second run, system calls 21% and votes' signatures 5%, and each report was sent to 2.7 homes.

## Bursts on 4-core machines

Separate machines showed what one had not. With two accusers three honest complaints end a term. The leader was slower than its
voters in a burst, so it did not look busy yet, and went after 207 ms. Its successor inherited the burst and went too: p99 523 ms. In another run two were stopped, and
one voter that had seen hiccups held the term open for 260 ms more.

- **A home now sees a burst in its own arrivals**, which no leader can fake, and gives T more. The first threshold was what a home gets when every switch tries three homes. A slow
  leader causes just that, and the tests of `tease` and `hoard` failed.
- **That helped slow liars**: two in a row, at a burst, gave 548 ms. But they propose nothing at all, and a leader that is only behind still proposes empty blocks. With a limit of T
  on that, two runs gave 454 and 416.
- **The most patient voter joins f+1 complaints** about a leader that has stopped. The price is more changes of leader in the first seconds of a load, when
  handshakes starve the leader. Loads took as long as before.

Single 20 s storms, seven 4-core machines in three sites; times in ms. The healthy storm had a p99 of 170 and kept its leader. Rows marked * are from before the limit on empty blocks.

| Drill | p99 before this section | p99 / worst 5 s |
|---|---|---|
| `quiet-lies` | 523 | 189* / 225, 246* / 275, 192 / 218 |
| `creep` | 222 | 170* / 202 |
| `equivocate` | 282 | 229* / 264 |
| `isolate` | | 209* / 430 |
| `slow` | 314 | 333* / 386 |
| `hoard`, with `echo` | | 245* / 284 |
| `tease`, with `echo` | | 256* / 374 |
| The first 20 s of the crashes, less the cut | | 431* / 442, 322 / 345 |

So the promise holds and most targets do not. A fault at a burst costs about 70 ms to notice and 30 to open the term, and then the whole burst has to go through five
controllers. On one machine, at a load average of 30 to 40, the mix of crashes went only from 293 to 278 ms for that reason, though every new term but one began within 72 ms. Voters stand idle
during the change, and could verify the backlog then if homes sent it to all. That was not built.

## The leader after two bad ones

The repeated check then missed the promise, with 578 ms, when a slow leader and a mute successor met a burst. The logs showed a third change: the honest
leader after them, in the farthest site, entered its term 27 ms after the others, and was deposed at 125 ms for want of a first certificate. A burst doubled that
time only with reports in flight, and a term's first block is empty.

Doubling it for every new leader in a burst would hand the second liar 125 ms more. So only the leader that follows f deposed in a row gets it: if they were the
liars it is honest, and if not, an honest leader has just been deposed in vain. [promises.md](runs/promises.md) has the runs since.
