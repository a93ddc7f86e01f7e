# The history checker

## The problem

A drill that ends with seven equal exports shows little: seven copies of one bug agree too. The checker has to be a
second reading of the rules, and quick enough to run after every full-size drill, about 20 s.

## Choices

**Own code for everything that decides.** It has its own header layout, signed bytes, quorum size, plan and link rule.
The quorum is found by search ("the least q of which any two sets share more than f"), not by the controller's formula.
A link-up is one value that both ports point to, where the view stores two mirrored records. The byte formats had to be
read from the controller's source, and so was the view's handling of a link-up before the model was written. So the two
are separate code, but not blind to each other.

**Tests use the controller's code on purpose.** The test histories are signed by `cert` and `evidence`, applied by `view`
and routed by `route`. Each passing history is therefore also a comparison of the two readings. With reports shuffled
among boots, costs under the floor, expiring drains and a revocation, they agreed on the first run.

**No Merkle root.** A second Merkle tree would repeat a layout, not test a promise. A receipt's running hash covers every
report of its boot, so one comparison for each receipt shows that all of them are in the log.

**Walk every route, search a sample.** Walking all 240,000 answers took 3 s of one core. A plain Dijkstra over 180,000
links took 17 ms for each question, so searching them all would take over an hour of CPU. A walk catches everything but
a needless detour or a false "no route", so only those are sampled. The replay is one pass; a sampled version's costs are
copied, and searched on another core.

**Check votes, not only outcomes.** A controller that forgets its lock seldom causes a fork in a given run. Its handover
shows the fault every time. Votes are recorded before they are synced, so after a kill only the votes that appear in some
certificate or opening bind the next life; holding it to all of them would blame honest controllers.

**In-flight blocks.** "Every prepared block keeps its place" is not a promise that the design makes: a leader waits at most one
heartbeat for blocks that only others hold, and steps back over a rejoin. What the record can prove is that a leader
keeps the highest lock, and the blocks that it prepared itself.

## Numbers

A made-up record of the reference storm: 806,873 reports and as many receipts, 25,034 versions, 1.43 million distinct
signatures, 240,000 answers, 2 million flows. The first version took 24.7 s on 6 cores of a busy machine. Signatures were
expected to dominate, but took 20 s of CPU, and the 4,000 searches took 69 s. A search now leaves out whatever is dearer
than the claimed cost, which cannot hide a cheaper route. The record then took 18.7 s on 6 cores, with the
machine at a load of about 80.

## What went wrong

A test of a malformed export looked for the parser's error and did not find it. The checker had gone on with the rows
that it had, and twenty "route is missing" lines filled that rule's quota first. It now stops at an unreadable file.

## A second reading, after the work on speed

The work on speed added route reuse, reads led by the nearest controller, lazy vote counting and new socket handling. The
checker was read again with one question: which of their likely faults would it pass?

| Gap | Why it mattered | Now |
|---|---|---|
| Any cheapest route passed. | A remembered route can stay cheapest while the rule for ties moves to another. Controllers that remember alike would agree, so `equal answers` would be silent too. | The search gives the one allowed route. It runs from the target, and for a policy again from all waypoints at once, so it is still two searches. |
| A receipt was compared only with the final log. | A receipt given before its certificate passes, if the block commits later. | The switches' file must hold a certificate that reaches it. |
| So was an answer. | The same, for a read of a version that is not final. | Some controller must have held the version by then. Liars count here, as a mirror may follow one. |
| No mirror was recorded. | Its routes and its stale tag were in no drill. | `drill --mirror` |
| No recovery was recorded. | The checker had rules for one, but they had met only made-up histories. | A controller records its lineage at each start. |
| The thief never led a read. | Its impostors claimed version 1, so readers asked them last. | They claim the true version, and one far ahead. With the lead's word counted twice, planted in the client, the test failed four times of four. |

None of the new rules found a fault in the product. A rule that every forger must be caught was considered and left out: the
history does not say whether a liar found anything to forge, so it would fail honest runs.

**Random schedules.** 139 drills of 20 to 24 s ran on the `small`, `demo` and `tenth` networks while the code was changing, on a
machine at a load of 50 to 260; 56 of them were built with the race detector. About half kept to two faults. The rest added
outages to two liars or wiped disks. Two were spoilt by deleting their history while they ran. The other 137 lost no update,
and showed no race or crash. Their latencies say little, at that load.

**Three false alarms, all the lab's.**

- Four of those drills said "c4 used the counter 1908 after 1908". The vote had been recorded, and the kill came before its
  write. The next life signed the same vote, and Ed25519 gave the same bytes. That one reached a certificate, so the checker took
  the first for sent. A published vote now binds only from the last life that recorded it.
- The first real recovery gave 126 violations. It is applied while the controller is stopped, so nothing had recorded it.
- The second called one update lost, though every export held it. Its block was only locked when the site died, and the recovery
  kept it. The checker knew that case, and the ledger of updates did not.

**Doctoring a real record.** The tests doctor made-up histories, so one real record of `outages` on the `demo` network was
also changed, one record at a time: a bit of a committed header, a signed report left out, a hop left out, a certificate cut to four
votes, a receipt one report ahead, a stale tag removed. Each gave its rule's violation, but the last did not at first. The first stale
answer of an outage comes before the 500 ms are up, so it may rightly be called fresh. The hundredth was caught, at 509 ms.

## Power cuts, roots and stale answers

The code had changed a great deal since it last met a real power cut, and at first no separate machines could be had.

**Hosts on one machine.** `lab/hosts` gives each controller a network namespace and an ext4 image on a loop device. The first design
tried worked, so FUSE and a guest machine were not built. The kernel had no netem, so delays stay the lab's. Cuts are
`blackhole` rules in a router's namespace, which drop in silence and in one direction. The order at a power cut matters: stop the
processes, shut the file system down with no flush, delete the link, and only then kill. In any other order the controller sees an
I/O error, or its peers see connections close. A sync through the loop device took 0.83 ms at the median, against 0.51 ms without.

The controls were expected to break the rule `saved`. They did not: with no syncs the controllers found their logs damaged, and
waited for ever to rejoin. The run fails by lost updates and a wrong final state. The same build passes when it is only killed,
which is all that the loopback drills had done.

At ordinary sizes a minute holds few snapshots, so few power cuts would meet one. The random schedules therefore ran on a build with
a snapshot every 256 KiB and segments of 1 MiB. One such run saved 151 snapshots among 137 starts.

Latency on that machine said little, at a load of 40 to 170. Its failures did point at real causes, which separate machines confirmed.

| Found | Where | Outcome |
|---|---|---|
| A leader that can send but not hear took 420 ms to replace, with its successor. | `cuts`, one machine | A leader that hears nobody resigns. |
| The end of a one-way cut cost more than the cut: 540 to 700 ms, and two honest leaders deposed. | both | Not seen after repeats of late entries were limited. One run does not prove that cause. |
| Two controllers took 5.5 s to vote after a cold start, so the next kill was a third fault. | `power`, one machine | The start was made faster. On separate machines it takes 1.1 to 4.3 s after a power cut. |
| Two followers that echo committed reports took p99 to 571 ms, and 2,769 reads failed. | separate machines | 489 ms and no failed read, with limits on useless traffic. |
| After all seven lost power, reads asked up to 3.5 s after commits resumed ran into their 5 s deadline. | both | Partly mended. Failed reads fell from 29,897 to 19,406, in outages about as long; those asked in the outage still time out. |
| A leader and its successor, paused 50 ms before a burst, took 400 ms to replace, and p99 was 577 ms. | separate machines | Three complained at once, and the other two 260 ms later. Two other runs gave 487 and 406 ms. Controllers now join complaints of a stopped leader; that came after these runs. |

My first guess at the reads was a queue served oldest first. The record showed new batches answered while old ones stayed stuck.

**The root.** The checker now builds the tree from nothing out of its own model, which meant writing every record's encoding a second
time. Taking the plan's half of the tree on trust would have been shorter, but a false policy lies in that half. It matched the controller's
at once, but for a test whose made-up proof of a lie the view had refused. On the reference network only the first and last versions
are built, of 2.4 million facts at the end.

**Stale answers.** The exact promise is the (f+1)-th highest of the replies, and the record does not say who replied. The rule takes
the lowest version among controllers under no fault. Within the hour it caught a client that settled for three stale replies, and one
that waited on dead connections after a cut. It was also too strict: TCP may keep a reader from a healed site for about 2 s, so a
controller now counts only after that.

**A script's own fault.** The first runs on separate machines left 14 s for the exports. That cut some short, and `merge` passed them
all the same, since it checks the exports that it finds. `lab/hosts` requires all seven.
