# Liars as wrappers

Each lie wraps the honest replica and edits what goes in and out, so the product has no hooks and the simulator and the drills
share the actors. Some lies needed more thought than their one-line descriptions suggest.

**Equivocation that nobody sees is only silence.** If each peer gets one of two votes, no honest controller holds the pair, as
votes are not relayed. The liar therefore gives one peer both. Rival blocks need no such help: the misled half fetches the
block that the others voted for, and so holds both.

**Censoring a signed batch.** The wrapper cannot sign a peer's batch again after taking entries out. It works because the replica
checks a batch's signature only when it needs it for a proof.

**The first creeping leader was too timid.** It gave up a quarter of its delay at every complaint, but a complaint is repeated
for a second, and it never won the ground back. It led for a whole minute and was never deposed. The second gave ground once
a second and still was not deposed in a drill (p99 137 ms with round trips of 10, 20 and 25 ms). The third also probes upwards,
and a drill with two of them had one change of leader.

Reading the test for habitual slowness showed a better attack: it counts slow slots out of twenty, so a leader that is slow
for under half of the time keeps its term, and the 99th percentile is just as bad. A liar now does that once it has seen a
fellow deposed. With two such liars the p99 was 138 ms against 77 ms with none, at 1,000 updates a second on a busy machine:
within the 200 ms target, but it lasts for ever. The test bounds the median, not the tail.

**Forged receipts** are made by handing the driver a false version, so the real gateway writes the real proof. Their test
failed now and then. The first guess, that the test's switches wrote in step and left nothing pending at a commit, led to a
simpler actor but not to a passing test: 3 runs in 10 still failed. The liar that the test watched was simply not a home of
any of the four switches in those runs, as far as we can tell; with two liars that between them are a home of every switch,
10 runs in 10 passed.

**A forger that also floods** was banned for the flood before its forgery was read. Two remedies were considered. Proving forgery
under any root, since keys are never withdrawn, would convict the flood's own junk. But it changes which blocks are valid, so old and
new controllers would blame each other during an upgrade. Instead the ban waits 250 ms, and a shunned peer's batches are sampled off the loop.
A liar that forges only while it is banned, or never signs, still goes unconvicted. It has then got nothing read, or is recorded by its TLS identity.

**Honest late forwarders** were recorded 50 times in one run of crashes. From bafcebc a batch under an old root was excused unless its sender's own
earlier vote was far past it. The first try still recorded a rolled-back controller, which is behind its own votes, and one whose
old connection delivered after its new one. The records fell to 0, but a liar that never voted could then replay under old roots unrecorded, as nothing tells it from a
laggard. Promise 2 says that replays are attributed, and a doubtful record raises no alert and costs an honest peer nothing. So the excuse was removed.

**The first hoarder was deposed in 150 ms**, since its first hoard had no burst before it to make it busy. It now waits for a true burst.
