# One queue for all checks

## The problem

CI played none of the 463 cases of fixed bugs, and never ran the record check, so a redesign could undo any fix unseen. It took 1,625 s on 32 cores in three fixed lanes,
and printed nothing until the first had ended. One chance failure refuses a whole batch of work, and 463 runs of real processes make that the main risk.

## What a case costs

I first guessed that cases mostly wait, so that two could share a core. They do wait, but their clusters do not: **seven idle controllers take 0.85 cores**, with
`GOMAXPROCS` at 4, 2 or 1 alike (0.87, 0.79, 0.79, once each).

| Sweep, each case once, on ten cores of a busy machine | Cases | Mean wall | Mean CPU | Did not go as expected |
|---|--:|--:|--:|---|
| 20 at a time, at 5be4ffd7 | 217 | 65 s | 31 s | 2 bugs shown, 8 set-ups failed, 1 ran out of time |
| By the queue, with one core reserved for each | 253 | 32 s | 28 s | 2 bugs shown, 2 set-ups failed, and the case of a dummy interface |

The means of the first row are of its first 168 metered cases. The second kept its cores 100% busy. With 1.2 cores each they were still about 93% busy, so the default is 1.8. About 40 cases state more in their scripts.

The 761 fixed sleeps are not where the time goes. I read the twelve cases outside `ovs` that sleep longest. In each, the long wait is the trigger or the bug's chance: a grant's
window, an archive's absence, 30 s of counting reports. I replaced three waits that stood for a condition, one of which had failed. About 60 lines still sleep for a second
or a few after a start or a stop. Most are part of a set-up, whose failure gets a second play.

## The design

`.ci/run` lists jobs, and `lab/queue` plays them.

| Choice | Why | Tried or weighed |
|---|---|---|
| A job reserves its mean use, and may run on twice as many cores, four at least | A case's start takes 3 cores for 3 s. Overlapping sets let the kernel balance. | Fixed groups of four had been the cases' rule. |
| Exclusive jobs go first, and the others keep off the cores that one waits for | Later, shared jobs are on every core, and 24 empty ones would need a drain. | |
| No shared job passes another | A wide job cannot starve. | It leaves some cores idle while a wide job waits. |
| Work that ignores time runs at nice 19, and cases that stream packets at -10 | `role-change-drops-all-paths` lost 468 of 10,000 packets on saturated cores. Priority costs no cores. | Four cores each for 24 such cases would cost about 2,400 core-seconds more. |
| Batch work has reservations too | | Letting it soak up all idle time would keep every core at 100% for the whole run. Time is not the scarce thing; verdicts are. |

**Wrong guesses.**

- That `nice` ranks jobs. With `sched_autogroup_enabled` it ranks only within a session, and each job had one of its own. They now share the queue's.
- That `wait` gives a case's CPU time. Processes that die with their namespace are not counted: 2 s was shown for a case that had taken 9. A counter of the kernel is inherited instead.
- That a sleeping thread sees a crowded core. It saw no stall in 256 plays on saturated cores, as the kernel serves sleepers first. Each beat now also works for 12 ms once a second.

## Chance

| Source | Now |
|---|---|
| Fuzzing. `fuzzseed` never made runs alike ([fuzzer-compares-remarks](bugs/fuzzer-compares-remarks.md)). | The gate replays 6,824 stored inputs, 394 KB packed, from 6 s of fuzzing for each target. As files in `testdata` they would outnumber the sources. The 10,000 new inputs for each are a hunt. |
| rapid | Seed 1 in the gate, and a fresh one in a hunt |
| `ovs/seeded-trial` | A hunt: its seed does not fix its timing. |
| A set-up that fails | One more play, on cores of its own, which decides |
| A failure beside a stall | Three more plays, which must all be right. The summary prints the first log. |

A stall is measured by the queue's own threads, whatever the job does: 250 ms on one of its cores, or 500 ms for a sync. A test program is excused only if each test that failed met one.
A crash, a data race, a checker's violation and the record check never are.

**My first rule was nearly a blind rerun:** one more play after a stall of 100 ms. In the first whole run 476 of 834 plays met such a stall, and it excused four failures, none of which was the machine's doing.
At 250 ms it is 67 of 834, and 28 of the 59 that took over a minute. A job's own load can cause a stall, and the queue cannot tell lateness from a leak. So a bug that shows one time in ten
still passes 73% of the runs in which it shows beside a stall. Nor does the measure see mild crowding: the lost packets above came with no stall, before the beats did any work.

Some tests draw from Go's global generator, which has no seed.

**Not done: the clusters' tests on the fake clock.** A controller waits in a `timerfd` and reads datagrams by `recvmmsg`, and an agent opens its own UDP socket. `synctest` counts none of those as blocked.
All three need a seam in the product first. Those tests wait for conditions, for up to a minute, and get more cores instead.

## The first whole run

At 10b9798e, on 24 cores, beside other work on the machine's other eight. The builds took 69 s, with a warm cache. After 2,215 s all but 9 of 838 jobs had a verdict.

| Stage | Plays | Core-seconds reserved | CPU seconds |
|---|--:|--:|--:|
| cases | 506 | 26,297 | 19,859 |
| race | 104 | 10,118 | 6,192 |
| test | 150 | 4,417 | 3,523 |
| planted | 1 | 3,670 | 3,854 |
| hunt | 53 | 2,196 | 1,608 |
| upgrade | 5 | 1,470 | 949 |
| record | 2 | 1,168 | 1,111 |
| the rest | 13 | 971 | 779 |
| **All** | 834 | 50,313 | 37,880 |

With 1.8 cores for a case that is about 56,000 core-seconds, or **29 minutes on 32 cores** before builds and second plays. That is computed, not measured.

No case failed, and none of their set-ups did. The 464 that state no length took 18 s on average. `archive-gap-after-burst` finished for the first time, in 270 s on 5.4 cores.
The three cases that have 24 cores to themselves took 297 s, and kept 8 to 11 of them busy. `dummy-counts-as-delivery` is not judged on this kernel, which has no dummy interfaces.
The failures were true ones: three tests that other changes had outdated, two judges that did not know a new kind of write, and the mirror's warning below.

## The record check

| Fault | Mend |
|---|---|
| A false alarm for an unplanned link beside a revoked switch | The excuse covers a link that the answer does not describe, but only if it is one of the spare links that the plan may lack. |
| Stuck in an overload | The storm keeps its pace however far behind the cluster is. A wait that runs out on cores that were 95% busy now slows it to a tenth, and waits once more. The run then exits with 3 at best. On cores with room, or if it does not catch up, it fails as before. |

CI plays two runs of about 150 s, each on 3.3 cores: one with kills, old disks, splits, a recovery and a theft, and one with liars and a lossy recovery.

## Finds and leads

- `ovs/seeded-trial`, seed 1, on saturated cores: 197 frames of a service with no port fell to the operator's table 0, 7 s after its first bridge had restarted and a port was replugged.
  A diverse pair shared a switch for 2 frames, 1.5 s after that switch's agent was paused at a full table. Neither matched an open bug.
- `TestTwoBadLeadersInARow/jam:w1` failed once, with four clusters on four cores. For a minute the robbed switch had 581 flows in the view, and not all of the 456 with receipts. It passed 6 of 6 alone.
- `TestAMirrorAndAReaderWhoseKeyIsNotInThePlanSaySo` failed 3 of 7. A refusal can arrive as a reset, and the mirror warned only once, so it might never log the true reason. It now warns again, and the test passed 40 of 40.
- The hunt in `client` had not ended after 800 s at the lowest priority, when that run was stopped. A hunt is now ended after 20 minutes, and reported, so that it cannot hold up the gate.
- An idle controller's 0.12 cores are most of CI's cost for the cases.

## Twelve old fixes, taken out

The CI is meant to fail if an old fix is undone. A model tried that at 7b4c94ee, in a scratch clone on two cores. It took out one fix at a time, and ran `.ci/run` with only the bug's case and its package's tests.
With nothing taken out, the same 23 jobs passed. Each was run once.

Four fixes are their commits' product code, reversed. The rest are edits of a few lines. **A job failed for each of the twelve.**

| Bug | Kind | Taken out | Its package's tests | Its case |
|---|---|---|---|---|
| [receipt-invents-reports-after-recovery](bugs/receipt-invents-reports-after-recovery.md) | a wrong answer | d7161437 | failed | failed |
| [survivor-feigns-fork](bugs/survivor-feigns-fork.md) | a liar in a recovery | a14b77c1 | failed | failed |
| [far-switch-falls-behind](bugs/far-switch-falls-behind.md) | a delay | e6bb94b4 | failed | failed |
| [why-after-repair](bugs/why-after-repair.md) | an archive | 4949b5ff | failed | failed |
| [unlit-links-fail-reads](bugs/unlit-links-fail-reads.md) | slow reads | the new era in `metric.rebuild` | failed | not run: it needs 12 cores |
| [low-rate-write-given-up](bugs/low-rate-write-given-up.md) | the client | the grant's share of `patience` | failed | failed |
| [forwarding-off-delivered](bugs/forwarding-off-delivered.md) | a Linux router | the reading of the setting | failed | failed |
| [withdrawn-file-applied](bugs/withdrawn-file-applied.md) | a change of the plan | the refusal in `CheckUnwithdrawn` | failed | failed |
| [liar-invents-up-series](bugs/liar-invents-up-series.md) | an alert | one series for each instance, in `cairn:scraped` | `alerts` failed | failed |
| [held-report-convicts-after-recovery](bugs/held-report-convicts-after-recovery.md) | a false conviction | the second check in `Home.Jump` | failed | **passed** |
| [seal-on-bare-mount-point](bugs/seal-on-bare-mount-point.md) | an old disk | the commands' check of the volume | failed | failed |
| [nested-ct-mixes-tenants](bugs/nested-ct-mixes-tenants.md) | a leak on real bridges | the look into clones, in `Flow.Does` | **passed** | failed |

Neither kind of job would have been enough alone. The false conviction had a fix in two halves, and only one was taken out; its case most likely passed on the other. The leak's fix has no test in its own package.

The sample is not uniform. Of 43 older commits that change the product and name one bug with a case, only 13 still reverse cleanly, and I chose five of those from different folders of `lab/cases`.
Six more came from a seeded draw of two for each other folder, of which I took the simpler. Both bridge fixes in that draw belong to the former pipeline, so I chose the leak by hand.
Every one of the twelve has a case, so this says nothing of fixes that have none.

Reversing 0d12afde, for the slow reads, also failed the CI, but only because a test no longer compiled. That shows nothing, so I made the edit by hand.
