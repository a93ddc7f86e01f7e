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

Those controls, on the `small` network with all seven stopped once: the released build passed a power cut. With the log's sync doing
nothing, 512 of 2,000 updates were lost, and with no sync at all 488. The seven random schedules, from `bafcebc` to `c7bfd1e`, held 171 cuts, 91
of them of all seven, and lost nothing.

## The check, repeated on the finished system

The plan was one pass over a frozen commit. It missed promise 4, fixes landed between runs, and so the pass spans four builds.
No seed was played twice. No run had a violation or lost an update. These are all the runs of the three schedules that were
played again, on separate 4-core machines, with the earlier pass for comparison. Times are in ms.

| Commit | What was new | `crashes`, p99 | `lies` | `subtle` |
|---|---|---|---|---|
| `49c7520` to `5b9e53f` | the earlier pass | 487, **577**, 406 | 340, 323 | **571**, 489 |
| `b8f934a` | | **611** (seed 94001) | **578** (94003) | 250 (94002) |
| `bc4ce38` | every replay is recorded | **1,194** (94007), **588** (94008) | | |
| `3880b19` | the leader after two bad ones has longer to open its term | 402 (94017) | 306 (94010) | 409 (94009) |
| `c613143` | no snapshot or huge pages just after a start | 418 (94018), 490 (94019) | 385 (94020) | |

**A p99 here is one burst.** A burst is 1.3% of a run's updates, so the run's p99 is at least about the worst burst's lower quartile. One
bad half second decides it, and one run says little. `crashes` passed at `3880b19`, before the fix that was aimed at it, so these
runs cannot say which fix helped, or by how much.

**Honest leaders paid for the bad ones.** In 94003 a slow leader and a mute successor met a burst, and the honest third was deposed
as well. In 94007 the leader and its successor were paused, and the next two, both honest, were deposed in turn. Commits
stopped for 376 and then 674 ms, and all five turned stale. Two of the five were writing snapshots, and one of those had been
voting for less than a second. See [escalation.md](escalation.md#the-leader-after-two-bad-ones) and [restart.md](restart.md#the-first-seconds-after-a-start).

**Reads stall, and no rule sees it.** In 94001 the two controllers of a site were killed at 54 s and restarted at 56, and 3,806 reads
asked from 55 to 58 s timed out, while commits ran normally. In 94007 the reads of all three sites waited up to 4.3 s, from a
second after a cut healed. In `siege` the reads came back only as the backlog of writes drained. Reads give way to commits by design, which
fits the last case. The first two were not traced, and the record of 94001 was gone by the time I looked.

**I spoilt one run.** `eviction` at `b8f934a` (94011) had a p99 of 5,812 ms. I was compiling tests on eight of its cores, the load reached 105, and a new
controller took 7.9 s to catch up. With a new seed at `3880b19`, and a load of about 20 at its start and end, it had 193. `hosts/blackouts` also ran at
`bc4ce38` (94015), with a p99 of 8,521.

**Do the named tests bite?** One fault was planted for each promise, through a build overlay.

| Planted | Failed |
|---|---|
| A quorum one short | `TestChaos` |
| Every signature verifies | `lab/theft` |
| The log's sync does nothing | `TestD4EveryControllerLosesPowerAtOnce` |
| Fresh for twice the promise | `TestN1SplitsChangeNoLink`, `TestD8` |

The page had cited `lab/node`'s `TestN1` for refused writes and stale reads. That test waits for controllers to turn stale, with no bound of
500 ms, and neither sends a write nor reads a tag meanwhile. The page now names tests that do.

**Three changed tests, read a second time.**

- `staleness` excuses a healed controller. Its 2 s are counted to 500 ms before the question, so it is 2.5 s, against the "about 2 s" of the API's page.
  Only controllers that were cut off are excused, and `freshness` excuses nobody. On the record of `outages` the rule judged 16,280 stale answers
  with or without the excuse, and passed both ways.
- A lagging home must escalate more than a sample. The old test demanded that it never did, so the new one is stricter where it matters. It fails if the home
  never opens up, or opens at once. It does not pin the time: a wait four times as long passes. Nor does `TestLaggingHomesCannotBeThrottled`, which
  passes even if a strained home never opens up.
- A replay under an old root is recorded though its sender never votes. The test fails on the code before the fix, and fails if the record is more than doubtful.

## The other four schedules, on the last commit

Only `crashes` and `lies` had run on separate machines at `c613143`, so the other four were played there, once each, with new seeds.
None had a violation or lost an update, and each exported all seven controllers. The first row of each pair is the one that it replaced
on the page. Times are in ms.

| Schedule | Commit | Seed | p50 | p99 | Worst 5 s | Longest gap | Failed reads |
|---|---|---|---|---|---|---|---|
| `subtle` | `3880b19` | 94009 | 58 | 409 | 1,008 | 155 | 0 |
| | `c613143` | 95003 | 60 | 306 | 348 | 247 | 0 |
| `power` | `b8f934a` | 94004 | 57 | 287 | 536 | 151 | 0 |
| | `c613143` | 95001 | 57 | 257 | 328 | 140 | 0 |
| `cuts` | `bc4ce38` | 94005 | 52 | 318 | 347 | 182 | 0 |
| | `c613143` | 95002 | 49 | 355 | 418 | 161 | 0 |
| `siege` | `bc4ce38` | 94006 | 154 | 11,247 | 12,904 | 7,583 | 38,305 |
| | `c613143` | 95004 | 98 | 10,226 | 12,246 | 7,597 | 25,781 |

Before the last two fixes `crashes` missed the 500 ms in three runs of three, with 588, 611 and 1,194 ms, and `lies` missed it with 578.
At `c613143` the six runs that keep a quorum have 257 to 490. `power` and `cuts` passed before as well, so they say nothing of the fixes.

- In 94009 the simulated switches once ran 1.5 s late, which counted as latency. In 95003 they were at most 20 ms late.
- At `bc4ce38` reads waited up to 4.3 s in `crashes` and `cuts`. In the six runs the slowest took 1.1 s, in `subtle`, as two followers stopped echoing
  and a forger began to flood. No fix was aimed at the stalls, so the page keeps its warning.
- In 94006 commits resumed 0.9 and 1.4 s after the restarts, and reads timed out for up to 7 s more. In 95004 it was 1.0 and 1.2 s, and
  up to 4 s. The outages differ in length from run to run, so the fall in failed reads proves no gain.
- The storm of 95002 began 2 s late, behind the check of the run before. Its cuts would have healed as the bursts began, which is an easier schedule.
  I timed them again from the storm's real start, before the first one fell. Five took hold 0.4 s before their bursts, and the third up to 0.6 s after its burst began.

## The page's tables at c613143

No run had a violation or lost an update. The separate machines' clocks were not set before these runs, nor before any earlier than `0f33908`.
Later, on a slow day, `crashes` with seed 94018 had a p99 of 640 ms at `5145af1`. Times are in ms.

| On separate machines | Commit | Seed | p50 | p99 | Worst 5 s | Longest gap | Failed reads |
|---|---|---|---|---|---|---|---|
| `crashes` | `c613143` | 94018 | 62 | 418 | 524 | 217 | 0 |
| `crashes` | `c613143` | 94019 | 57 | 490 | 609 | 326 | 0 |
| `lies` | `c613143` | 94020 | 59 | 385 | 450 | 315 | 0 |
| `subtle` | `c613143` | 95003 | 60 | 306 | 348 | 247 | 0 |
| `power` | `c613143` | 95001 | 57 | 257 | 328 | 140 | 0 |
| `cuts` | `c613143` | 95002 | 49 | 355 | 418 | 161 | 0 |
| `siege` | `c613143` | 95004 | 98 | 10,226 | 12,246 | 7,597 | 25,781 |

| On one machine | Commit | Seed | p99 | Failed reads |
|---|---|---|---|---|
| `hosts/power` | `bc4ce38` | 94014 | 302 | 0 |
| `hosts/blackouts` | `c613143` | 94021 | 9,094 | 2,145 |
| `eviction` | `3880b19` | 94016 | 193 | 0 |
| `recovery` | `bc4ce38` | 94012 | 13,538 | 13,494 |
| `outages` | `bc4ce38` | 94013 | 3,439 | 629 |

## The check at 0f33908, and the stall that it found

No run had a violation or lost an update. The named tests, `lab/theft` and both upgrade tests passed.

| On separate machines | Seed | p50 | p99 | Worst 5 s | Longest gap | Reads' p99 | Failed reads |
|---|---|---|---|---|---|---|---|
| `crashes` | 97001 | 57 | 343 | 383 | 212 | 127 | 0 |
| `crashes` | 97004 | 62 | 344 | 389 | 211 | 191 | 0 |
| `crashes` | 97005 | 62 | 380 | 422 | 270 | 252 | 0 |
| `lies` | 97002 | 52 | 306 | 366 | 241 | 122 | 0 |
| `subtle` | 97003 | 59 | 397 | 441 | 169 | 152 | 0 |
| `power`, with most cuts about 1 s after their bursts | 97006 | 58 | 263 | 333 | 198 | 110 | 0 |
| `cuts` | 97007 | 58 | 319 | 365 | 174 | 4,060 | **1,844** |
| `siege` | 97008 | 265 | 12,492 | 14,460 | 8,480 | 4,633 | 23,090 |

A rehearsal on an earlier build (96901), which took all seven down, had a p99 of 2,133 ms and 838 failed reads.

| On one machine | Seed | p99 | Failed reads |
|---|---|---|---|
| `eviction` | 97021 | 191 | 0 |
| `recovery` | 97022 | 12,869 | 13,289 |
| `outages` | 97023 | 3,662 | 242 |
| `hosts/power` | 97024 | 295 | 0 |
| `hosts/blackouts` | 97025 | 8,491 | 3,916 |
| `hosts/cuts` | 97026 | 243 | 0 |
| `hosts/siege` | 97027 | 4,348 | 1,825 |

**The finding.** In `cuts`, reads stalled from 15 to 23 s, and 1,844 timed out. The workload had cut every trunk between some regions, and a route
search then took up to 15 ms. [route-search.md](route-search.md#cut-trunks) has the cause and the fix, `e893127`.

## The check at e893127

[promises.md](runs/promises.md) has all 15 runs. `hosts/cuts` was left out for lack of time.

**The stall is gone.** Seed 97007 ran three times, twice under `cuts` and once under `crashes`. No read failed, and the slowest took 522 ms. The first plan
of `cuts` was not kept, so it was rebuilt from its record, which does not say which pairs were deaf and which cut off. Hence two runs, with the kinds changed.
Their cuts took hold 0.1 to 0.2 s sooner than at `0f33908`. The run of `crashes` missed the 500 ms, with 544. It was not played again, and which burst did it was not traced.

**Are the routes still right?** New bounds can only go wrong by overestimating, which a walk does not show. So three things were done.

| Check | Result |
|---|---|
| Reading `trunks.go` for a bound that is inconsistent at a region's edge or a waypoint, an overflow, or a remembered route that outlives a trunk's repair | Nothing found |
| The checker with its sampling taken out | All 158,508 distinct answers of the first `cuts` were right, ties included. So were the 18,777 of `crashes` that were asked from 14 to 23 s. |
| A throwaway test against the package's Dijkstra: parallel trunks, broken regions, regions of one switch, costs at the limit, and the second start after 1, 2, 5 or 32 expansions | 1,369,008 questions on 19,014 networks, of which 638,663 started again. None was wrong. |

**`power` was played twice, as its first run was too easy.** One slow step put all later faults 1 to 2.5 s behind their bursts, and p99 was 277 ms. With
the steps spaced out each fault fell within 0.2 s of its burst, and p99 was 479. So the 263 ms at `0f33908` flatters.

**Two doubts about turning stale.**

- At `0f33908`, `siege` gave "to stale: never" for its three partitions. The records show every honest controller turning stale in each. The heals had been noted when their
  command returned, by which time controllers were fresh again. Noted when it is given, they give 890, 746 and 661 ms, which include the time that the cut takes to act.
- `hosts/siege` gave 573 and 525 ms at `0f33908`. All five honest controllers were stale within 491 ms; the rest is the last untagged answer reaching its reader. At `e893127` it gave 677 and 581,
  and the first is over the target of 600. In those two cuts the liars reach both sides, and the side of three goes on committing. In the first, the side of two still applied commits for about 140 ms,
  and the last controller turned stale at 651 ms. Where commits do stop, in the third cut, it took 463 ms.

**Not traced.** In `hosts/power`, c4 was rolled back and c7 lost power at 47 s. About 280 waits for a receipt then took over 0.7 s, and the longest 3.3 s. The three longest were of switches that sent only to
c4 and c7, and not to their third home. One guess is that they had not yet dialled it again after its own power cut, as that pause grows to 6 s. With seed 97024 the slowest update took 383 ms.
Another guess fits the schedule better, and is the first to test. c3 lost power at 41.9 s, while thousands of switches stood in its queue of handshakes. A dial whose hello has been acknowledged sends nothing more, so it
learns nothing when the machine returns, and waits out its 15 s. A waiting report hurries only dials that have not begun.
