# Taking the leader off the data path

## The problem

The leader used to receive, verify, apply and send on every report. Its delay grew with the load, so a voter could not tell a busy leader
from a lying one, and the judge answered with excuses: 21 inputs and about 60 tuned numbers ([escalation.md](escalation.md)). Each
excuse was a door. Three attacks on the promised latency were found at the first attempt and mended ([stalls.md](stalls.md)), and on separate
machines the mended design still gave two outrunning leaders a p99 of 1,204 ms.

Prime and Autobahn spread the data without the leader, and leave it a duty of constant size. A first design on paper fitted that to Cairn.
This entry says where the built one departs from it, and why. The models are in [lanes-model.md](lanes-model.md), and the attacks on the
result in [attacking-lanes.md](attacking-lanes.md).

The last commit of the old design is 3a5b58a, and lanes came in with 422404f.

## Departures from the paper design

| On paper | Built | Why |
|---|---|---|
| Lanes run on across terms. Handovers bring their lock's cut, certificates are served with theirs, acks lapse and are made afresh. | **Lanes live for one term.** Each home puts its unfinished batches back, and sends only their ids. | A header holds only the hash of its cut. A head from a snapshot, an anchor, or a block of the old format would each have needed its own way to the lanes' positions, and the last could not even be told from a new one. Now nothing of the lanes is stored, there is no migration, a new epoch needs no rule, and a stuck lane heals with the term. It costs one hop at a change of leader, and the interleaving of unlocked cuts is not kept. |
| The leader signs a new format | It signs a header with the cut's hash and no roots | Two rival cuts are then the old proof of a double proposal, which released clients can check. A cut's first two fields are those of the old opening for the same reason. |
| A batch is at least W/128 long | A position has a count as well as a length | At 31 controllers the padding alone would have filled three blocks in each interval. |
| Idle homes send empty batches | The leader sends empty cuts | Seven homes would have made two or three idle blocks for each that is needed. |
| Cuts under half full spend a token | A cut costs half a block less its length, which may be negative | Liars could alternate short batches with whole-block ones, and so make an honest leader's cuts short and many. |
| Plan changes and rejoins are marked in the id | No mark | A plan change is as long as a block, which is enough to keep it alone. A rejoin that voids a handover costs one term, once. |
| A convicted owner gets no acks but for a rejoin | Its lane gets a thirty-second of the rate | The same bucket that slows lanes for a laggard, and a pardon can travel through any controller. |
| The limit for a certificate doubles by itself | It leaves out the time that the voter spends making blocks | A large plan change then deposes nobody, even once. |

Two simpler-looking ideas were dropped on paper. Numbered slots without a chain of digests let a lying owner make ten windows due, as
each voter can hold other rivals. Bracha's two phases give one batch for each slot, but a restarted owner's two attempts can then both
fall short of a quorum for ever.

## What measurement changed

All runs are on seven 4-core virtual machines with real round trips of 10, 20 and 25 ms. They were slow and noisy: a ping within one site took
2 to 7 ms when idle and 12 to 27 in the storm, and nearly every second held a stall of 10 to 30 ms. Only runs on the same machines are compared.
A build that logged the median of each stage every second found all three faults below. Profiles found none of them.

### The extra hop cost far more than 3 ms

The timing model gave lanes 3 ms more at the median: waiting for acks adds 10 ms of wire for a third of the switches. It left out what a hop costs
besides the wire. From a batch leaving its home to its cut coming back took 25 to 30 ms, where the wire needs 10.

| Option | Verdict |
|---|---|
| Accept it | The storm's median was 69, 69 and 71 ms, against 48 and 60 for the old design. The limit set beforehand was 4 ms more. |
| Name a batch at three acks | Two of them may be liars', so voters might never see it due, and would depose an honest leader. |
| Name what the leader holds, and let voters fetch it | A lying owner then adds a round trip to cuts that are timed. T would have to grow by R. |
| **Name what the leader holds, and enclose it, while the cut is short** | Chosen: 55 and 60 ms in the same series. |

Enclosing is a favour and no duty. The clock still times only due batches, and the bytes are bounded, so the argument for the deadline is untouched. The
price is one more signature for each short batch, since a leader must not be able to write into another's lane, and about a hundred lines.

### A fixed T deposed honest leaders

The paper design said that T is not measured. While 12,000 switches booted, the hosts were starved, pings took 30 to 500 ms, and four to nine honest leaders fell
before T had doubled enough. At 30,000 reports a second seven fell in ten seconds. The leader's work was constant, as designed, but R had stopped being true.

The objection to measuring was that liars can shrink a quorum's round trip, and stretch the longest. Both halves stand, and together they give the answer:
use the quorum's, and only to raise T. With T at least twice the slowest recent answer of a quorum, the same boots lost none to two leaders, and the same overload none or one.
That is a dependence on load, though only through the delay of the hosts and the network, which liars can raise no further than their lanes' limits allow. A first
version also counted pings that an outage had lost, and so held T at 500 ms just when a quorum came back.

I had blamed Go's scheduler, and expected spare threads to help. With eight of them the storm gave 60 / 181 ms, against 55 / 141 without, and 30,000 a second was worse too.

### The serial step stood idle

At 30,000 a second blocks waited 100 to 300 ms to be made, though making them took only half of the time. Each waited for the loop to take the
previous result and wake a worker. Now one block is queued behind the one that is being made, and takes its parent's view directly.
That alone raised what was certified from 24,100 to 28,700 a second, and cut the p99 from 1,404 to 544 ms.

The block of a plan change of 25,000 links held all reports up for 150 to 390 ms, with no change of leader. Its records are now made while the change is
verified, which no report waits for, and its ports are read on all cores. `BenchmarkRewire` went from 272 to 68 ms.

## Both designs, timed in turn

Each cell gives the median and the p99 in ms of every run, of 20 or 30 s. The two designs alternated on the same machines. The old one is 3a5b58a, which has the same signature
verifier and Merkle tree, but lacks later work on the gateway, the runtime and the harness, so the comparison is close and not exact. Every run certified or excused every update, with no violation.

| Drill | Old design | Lanes at 530374d | With held acks and the quicker skip, at 2fda850 |
|---|---|---|---|
| A normal day | 41 / 70; 37 / 65 | 48 / 72 | 36 / 63 |
| The storm | 49 / 159; 42 / 123; 40 / 121 | 48 / 123; 51 / 132 | 47 / 131 |
| The leader and its successor paused at each burst | 53 / 272; 51 / 278 | 56 / 288; 69 / 303; 56 / 299 | 55 / 304 |
| Two outrunning leaders | p99 1,204, on other machines | | 47 / 171 |
| A plan change of 25,000 links | | worst window 815, a little earlier | 49 / 216, worst window 265 |
| 30,000 a second for 10 s | 565 / 1,432, and 22,800 certified a second | 170 / 544 and 28,700, a little earlier | |

Lanes were kept for the fourth row, and because the attacks that the old design invited have no counterpart. They did not win everywhere:

- The storm's median is about 5 ms higher, by the means of these runs, where 4 was the limit set beforehand. The runs of one design differ by more than that. A controller uses about 1.3 cores where it used 1.1.
- Faults aimed at a burst are no better, and are 25 ms worse at the p99. Neither design is near the 180 ms that was the aim. The gap between blocks is about 170 ms in both: the deadline, the slowest of five
  complaints, and then a new term's hops with every remaining controller needed. The burst's own 130 ms comes on top.
- A boot of all switches still costs up to two honest leaders their terms on these machines.

Two late changes were checked by one run each. Acks that nobody waits for now travel with the next vote, which should save nearly half of the packets at a light load. And a successor that has been
silent for a heartbeat is passed over with the leader. The logs had shown many double failures costing a further term, but the p99 did not move.

### Slow controllers in a bare quorum

A long tour of lies on other machines gave a p99 of 768 ms with three controllers lacking AVX-512. Short drills of its worst rounds did not repeat that here: with two mute liars the p99 was
171 ms, 169 once each report was verified only once, and 190 with a stolen key too. With two that equivocate it was 210 to 270, and with two that also stuff their lanes 305.

A voter says that it is behind only when certificates are ahead of it, which cannot happen while the quorum waits for it. I guessed that this let stuffed lanes run at their top rate, and had it say so
for its own backlog too, with one worker fewer. That gave 334 ms against 305, and a load of 17 s against 11, so it was dropped. One worker fewer alone gave 139 against 190 in one pair of runs,
which is within the noise and was not followed up. The stuffing liar sends the same reports again and again, which are now verified once, so a liar that signs fresh ones has not been timed.

## Left as it was

The first of these was built later, and the limit of 220 ms below went back to 210: see [changing-leader.md](changing-leader.md).

- **The leader is not chosen for being near a quorum.** By the wire it matters only in the far site, by 10 ms. And liars could use it: by answering one
  honest controller slowly and another quickly they could move the leadership along until it reached one of them, which they cannot do today.
- **A switch still waits 120 ms for its first home.** A burst's p99 on these machines is above that already, so a shorter wait would copy a burst's reports just when cores are scarcest.
- **A leader that stays just inside T keeps its term.** The old design had a second, slower test for that. It is gone, as such a leader now costs a p99 of about 200 ms and can do no worse.

## Wrong turns

- Every offence was to have the same penalty. But a convicted forger's votes can be the fifth, and a forger that also flooded was never read for long enough to be convicted.
  Both came back, in about 25 lines. The second also showed that a forged report whose turn had passed was dropped unverified.
- Reading the code found no gap in its tests. Forcing each of its 214 conditions in turn left 80 unnoticed, among them every check of a malformed id.

## Tests that became weaker

A second reader compared each fault test with the third release's. Most are as strict, or were made so again. These are not:

- `TestABurstGivesTwoSlowLeadersLittleMoreTime` allows 220 ms, where it allowed 210. The product takes 216.5, so the limit was moved to fit it, which it should not have been. It is a small, real
  regression, and the limit should go back once a change of leader is quicker. A commit that meant to restore it tightened the test beside it instead.
- A controller that is caught forging no longer turns stale, so its switches are not sent away at once. They leave after their usual wait, or once it is convicted. The half of the old test that asserted this is gone.
  [one-budget.md](one-budget.md) says what took its place.
- The upgrade tests stop all controllers, and no longer go back, because the product can do neither a rolling upgrade nor a return.
- An idle leader owes a cut after two heartbeats, where it owed one after one.

## Without AVX-512

On one 32-core machine without it, played in turn with eb3a524 three times, the whole of this release is worse in the storm: p99 116, 115 and 147 ms against 109, 104 and 99, and 1.5 to 1.7 cores against
1.1 to 1.3. The likely cause is that lanes sign and verify more for each block, and verify reports in smaller batches, which costs little in eight lanes and much in the library. That was not profiled. With three such controllers in a bare quorum, the tour
of all lies missed the promise again on the final build, with a p99 of 958 ms. This is the first thing to mend.

## As built

These are the details and figures of the design as it stood at 47547c68.

### The leader's duty

1. On taking office, collect five handovers, and sign a first cut that follows the highest lock among them.
2. Once in each interval (5 ms), sign a cut that names the batches which have fallen due, oldest first. Sign at once if they fill a block. Short batches may wait for the [cadence](cadence.md).
3. If nothing has fallen due for a heartbeat (50 ms), sign an empty cut. A longer promise makes a longer heartbeat, but empty cuts and pings are at most 250 ms apart.

That is all. The leader need not hold, verify or apply a batch in order to name it, nor hold the locked block.

It may do one thing more, which nobody times. Waiting for acks costs a hop, so while a cut is short, up to about 80 reports, the leader also
names the batches that it merely holds, and *encloses* them with the cut. Each bears its owner's signature of its place in the lane, so the leader
cannot make one up. A cut encloses at most three batches for each controller, since a voter may have to check each signature. In a
burst the cuts are longer, and it encloses nothing.

### From a report to a version

1. **Batch.** A home verifies its switches' reports, and sends everyone a signed batch of them about once a tick (2 ms). Switches
   take turns in a batch. A report goes only if it follows its switch's last final report, or one that is in this lane already.
   A short batch goes at once only to the leader, which can enclose it. The others get it in the same packet as its owner's next vote, or after an interval.
2. **Ack.** A controller tells everyone which batches it holds, in the same packet as its next vote where that can wait. It also repeats any ack that three others have sent, even without
   the batch. So if one honest controller sees five acks, all do within two more hops. A batch with five acks is *due*. With nine controllers it repeats only what four have sent, so that a holder outlives any site.
   A restart forgets acks, so an owner announces a batch again if it is not final after four heartbeats.
3. **Cut.** The leader names due batches. A voter *admits* the cut if it follows the one before, its batches are due or enclosed, its
   [time](../docs/design/consensus.md#block-time) is acceptable, and the leader is not signing small cuts too fast. It then forwards the cut to everyone, which is its ack.
   Three acks, or the certificate of its block, make a voter admit a cut regardless, so its own tests cannot set it apart. Five acks *confirm* the cut, and from then on
   the leader is not needed for it.
4. **Block.** Each voter makes the block itself. It fetches any batch that it lacks from those who hold it, verifies every signature,
   and applies the entries in order to its own view. It drops those that are repeated, out of turn or invalid. All honest voters get the
   same block. A home sends again whatever was dropped and is still valid.
5. **Prepare.** A voter syncs the block and its vote to disk, and sends the vote to everyone. The block must descend from the last one
   that it prepared in that term.
6. **Commit.** A voter that has synced a lock of its term votes to commit. Five such votes are the certificate.
7. **Show.** A controller syncs the certificate, and tells everyone. Once it and four others have done so, the version is *backed*: readers
   see it, and switches get their receipts. [docs/guarantees.md](../docs/guarantees.md#after-a-crash) says what that guarantees.

The steps overlap, so many blocks are in flight at once. A voter that cannot make a block, as after a restart, fetches it whole
once three others have prepared it. It checks that block in full, unless it is already certified.

The safety argument is in [internal/replica/consensus](../internal/replica/consensus/doc.go), and rests on steps 5 and 6 and the handovers alone. The
rules of the lanes are in [internal/replica/lanes](../internal/replica/lanes/doc.go). Both are checked by [models](../spec/README.md) and a [simulator](../lab/docs/simulator.md).

## Details at 0dd39ee7

### The limits

Entries are measured by their *length*, in units of about a microsecond of work: 16 for a signature, 2 for an observation and 1 for 256 bytes.
An entry counts as at least one unit for each 32 bytes, and a plan change as a whole block. A typical report has a length of 26.
The limits are derived from each other in internal/replica/lanes/limits.go.

| What | Limit |
|---|---|
| A block | a length of 32,768, which is about 1,260 reports or 1 MiB |
| A lane's window W, past its last final batch | two blocks, in at most 256 batches. One switch may fill a sixteenth of it, or a quarter in a surge. Its link-ups, about 900, may fill a quarter once in 15 s. |
| Pending at a home | 32 blocks, or about 40,000 reports. One switch may hold a block, and less once the room is half full. The rest is dropped, and a standby or the switch makes up for it. |
| Work that one switch causes a controller | a tenth of a core, and 2.5 s of that at once |
| Handshakes with switches | Hellos get a third of the cores, and 65,536 may wait. The more wait from one host, or in one switch's name, the later they are served. TLS gets 800 a second for each core. The newest goes first. |
| Batches held from each peer | the reach and a window. A branch that has lost is forgotten at once. Past the reach, so is a batch that has not been fit for an ack for four heartbeats. |
| Batches that wait to be checked before a proposal names them | two windows from each peer |
| Proposals under half a block | a quarter more than one in each interval; those of one T can be saved up |
| Tick and interval | 0.3 and 0.7 ms for each controller |
| Proposals that wait to be admitted | 1 MB from each peer |
| Blocks made past the highest prepare certificate | 64 |
| Votes kept | 512 heights above the last commit, one term either side |
| Batches that a peer may fetch | f quarters of the reach in a heartbeat, of those that the holder has acked |
| All else that a peer sends or asks for | its budget |

#### A lane's reach

- Reports that have been verified and count as load take no room in W, since a liar cannot make more of them.
- With them a lane may hold about 40,000 reports, so that a burst pays for one commit.

#### A lane's rate

- The rate is four times the promised rate, and at least 20,000 reports a second. From 13 controllers on it is 3/f of that.
- While any controller says that it is over T behind with certified blocks, it is the promised rate, and at least 5,000, or a third of the counted load if that is more.
- One window can be saved up, and a batch counts as a length of 128 at least.
- What counts as load is paid back once it is verified.
