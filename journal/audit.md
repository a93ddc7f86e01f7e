# The independent check

## The problem

Every part had been tested by whoever wrote it, and the drills cut nothing for real. The check had two halves: read the
code against what it relies on, and run it on ten machines whose packets and unsynced writes are really lost. The latest
results are in [journal/runs/promises.md](runs/promises.md).

## What reading found

Each was shown by a test that failed before its fix. None would have shown in a drill, since no liar of the lab tries them.

| Relied on | The mismatch | Fix |
|---|---|---|
| Protobuf and Connect limits | A limit on bytes is none on memory: a liar's 4 MiB reply to a poll allocated 751 MiB in a reader. Connect's client reads an error's body with no limit: 433 MiB before the timeout. | The mesh's weighing now serves readers and agents too, and bodies are cut short. |
| The same, on a controller | Requests are decoded before the reader's turn, so one key could have 256 of the largest decoded at once. | Bodies are charged as they arrive. Weighing was the other option, but it does not cover JSON, nor bound the processor time. |
| `fdatasync` | After a failure Linux counts the pages as clean. A restart read the vote from the cache, synced nothing, and went on. | The newest frame is written again at every start. |
| OpenFlow's `SET_CONFIG` | It also sets the whole bridge's rule for fragments. A report-only agent turned `drop` into `normal`. | Read the rule first. |
| Our own lineage | A recovery makes a version, and the old roster's certificate for that number still verified. | One comparison. |

TLS verification and the signature rules matched their documentation. `lab/theft` tries four stolen keys from outside and
gets nothing accepted. Its one failure was the test's: it expected no route where a longer one through the firewall remained.

The checker did not look at refusals, at memory lost in a power cut, or at the root that a route names. The new rule for
refusals raised one false alarm, at a controller that took 1.3 s to stop.

## Two changed tests

- The packet census is as strict as before. It can confuse only packets that are identical to the byte.
- `settle()` in `internal/forwarding` allowed 1,024 rounds where the old test allowed 136. The old limit cannot hold since
  labels have colours: of 1,000 seeded runs about 400 needed more, and the slowest just under 384. The limit is now 384.

## What running found

No run broke a safety promise or lost an update. Latency is another matter. Each figure is one 60 s run, p99 in ms.

| Commit | No faults (40 s) | Two real faults | Lies and lost disks |
|---|---|---|---|
| `754414d` | | 830 | 881 |
| `c782535` | 275 | 657 | |
| `8b52d7a` | | 588 | 4,332 |
| `bad9860` | | 555 | 750 |

The 4,332 was a real stall, and came again in a second run. A controller that had stopped lying was still under an 8 s ban
when two others failed, and its pardon could not commit. A stale controller now cuts its bans to a second, and the
same schedule's gap fell from 3.9 s to 649 ms.

With exactly five left, the slowest sets the pace, and a burst then takes the rate of blocks from 190 a second to about 40.
Once, a new leader's loop took 200 to 300 ms a turn while it wrote a snapshot. With five, its own complaint is needed to end
its term, and its clock hardly runs while it is starved, so commits stopped for 840 ms. That is not mended.

## Wrong guesses

- **Garbage collection.** `GOGC=300` took 2,396 MiB for a median of 111 ms against 137, which is within what runs differ by.
- **Redialling.** After a power cut of all, some switches wait 10 s and more. A switch counts any connected home as enough,
  even a liar, and dials the others slowly. Dialling soon after a second with no receipt (`50c9050`) shortened nothing: the
  longest wait went from 12 to 21 s, and the switches' machines fell 2 s behind. Other changes lay between the two runs. It
  was taken out, and the same tail later showed in a run with no liar. Its cause is not known.

## A second reading: the operators' tools, the mirror and the bridge

The first pass had followed the path of a report. This one read what runs seldom: recovery, backups, founding, the archive,
the Open vSwitch driver and the package. Each fault but the last was reproduced before its fix.

| Where | The fault | Fix |
|---|---|---|
| The bridge's fences | OpenFlow cuts names to 15 bytes. The second of two ports that then share a name was left out of the port table, and so got no fence: its host could send a label and skip the firewall. | Such ports are remembered by number, and fenced. |
| The same | A bundle of repairs was tried once. If a full table refused it, the fences stayed away after there was room again. | Each kind of repair has its own bundle, and is tried again each second. Rules also wait for the first fences, a gap seen only by reading. |
| The archive | After a recovery with a loss, a mirror whose trust file knew of it would never start again: its newest version was no longer vouched for. The existing test passed only because it restarted with the old trust file. | It starts from the founding plan, and keeps the archive. |
| A link's history | Given-up events were filtered out after the search, so their versions were not named as missing. | The search clips each log at the last version that was kept. |
| `backup` | It saved version 0 of an emptied folder and exited with 0. A nightly job would have rotated the good backups away. | It fails whenever the memory is lost. |
| Network files | A switch in the region `WEST` escaped the policies for `west`, and `Policies.csv` was passed over. Both routed round the firewall without a word. | The drafting tools refuse both. The cluster's own rules are unchanged, so old plans still open. |
| `rename` | The library that replaces the trust file syncs the file and not its folder. This one is from reading only. | Sync the folder. |

358 resaved forms of the sample files (other delimiters, encodings, title rows, stray characters) gave no crash, and no
silent misreading but the region above.

**At full size.** With 12,000 switches and 2M flows, one run each. Four backups during a storm took 1.0 to 1.1 s. All seven
controllers were then killed and three folders deleted. Sealing took 0.8 s a survivor, the draft 1.1 s and each `apply` 0.6 to
1.0 s; the order kept version 1323, the newest that any of the seven held. All seven voted 1.5 s after their start, with no
switches running. A restore from a backup of the epoch before took 0.9 s, and that controller voted 1.2 s later. In another
storm a mirror's export of a version 8 s old equalled the controllers' export of it, byte for byte.

**The package** was installed in a throw-away overlay, and the manual followed with its real users through an install, a backup
and an eviction. Each unit's command ran with no capabilities and one writable folder, and made no system call that its filter
forbids. `systemd-analyze verify` is silent, and `security` gives 1.5, 1.5 and 1.9. They have still not run under systemd itself.

## Five more changed tests

| Test | Verdict |
|---|---|
| The mesh's bans | Stricter: exact lengths, where the old test had a range. Nothing tests that a stale controller calls `Relent`. |
| The bad-route test's homes | Stricter: the liars are now two of one switch's three homes. |
| The mirror's `/readyz` poll | It would miss a check that flaps. The old form was a timed test, and the stale side is still checked at once. Kept. |
| The busy leader | Weaker: an idle leader had to be asked for 100 reports, and then for only 16. It is 100 again. |
| The simulator's named losses | Weaker than it looked: any refusal to recover was excused, so tools that always refused would have passed. Now only a cluster whose members have changed may refuse. Of 2,500 seeds, 155 recovered, one was refused and none failed. |

On two cores two tests raced: one asked for a newcomer's status before any read had brought the roster, and one reused a
connection that its own restart had closed.

A dead-code finder reports nothing that neither a program nor a test reaches. Without generated code and import lists, 105
repeated runs of six lines remain, all alike in shape only: lists of fields, constants and flags.

## Reading the work on speed

Every change of an existing test since `88fc030` was read, with most of the product's changes. None skipped a check or a
sync. One thing was sent back. Homes called the cluster crowded at a fixed 10,000 reports a second, so under a plan that
promises more, a lying home could have delayed reports by 400 ms within the promise; it now scales.

One planted bug had been made easier to catch: it now stops the overdue entries' clocks, where it only removed their deadline.
I took that for a weakening and put the old one back, and it survived 5,000 random schedules. The likely reason is that they
ask only that a leader go in the end, which other rules now see to. `TestBadLeadersAreReplacedInTime` does fail with it, so
the new row stays.

Not settled: a voter that lags takes seven eighths of that time off the leader's clock. No liar of the lab tries to make the
voters lag on purpose, as by holding reports and then proposing them in a lump.

To test the rolling upgrade, the runbooks ran with a wrapper that picks `88fc030`'s program or the present one at random at
each start, so clusters were mixed and folders passed both ways. All seven passed three times with old agents and clients,
and three times with new ones, at `201020a`. It is not in `.ci/run`, which would need the old commit in every clone.

## A third reading: the API's doors, the alerts, and the manual

This one began as a new operator would, with a fresh clone and the manual, and then read all of the product that had changed
since `88fc030`. The earlier readings had asked what a liar can send. The faults left were in what a liar can *occupy*.

| Relied on | The mismatch | Fix | Shown by |
|---|---|---|---|
| `netutil.LimitListener` | At its limit it stops accepting. One key, or strangers that say nothing, could hold all 4,096 of a controller's readers' sockets. | A newcomer displaces the oldest connection of whoever has the most. | reading; the test is of the fix |
| HTTP/2's defaults | A server takes frames of 1 MiB, and each connection keeps its buffer: 4 GiB for one key. | 16 KiB. | reading |
| The plan's list of readers | The API also admitted controllers' keys, which nothing uses. Two liars could take all four seats for a mirror's first fetch, and all eight held versions. | They are refused. | reading |
| `rate.Limiter` | It serves in order of arrival. One key's 256 polls would keep a mirror's waiting 400 ms, of a lease of 500. | Polls rotate among keys, like all other work. | reading |
| Connect's limit on a reply | A liar's status could be 32 MiB, and a mirror keeps a dozen from each controller while a console is open. | 1 MiB. | reading |
| PromQL's `quantile` and `count` | They work on series, and a liar exports as many as it likes. It could page for a conviction of `c9`, or hide its own and a lost quorum. | One value for each instance first. | `promtool`: all five checks failed on the old rules |
| PromQL's `increase` | A counter with labels is born at 1, so a first offence was no increase. | A series that is new counts too. | the same |

Following the manual found one way to lose data: `cairnctl receipt SWITCH FILE` replaced any file, a key included. The rest
was small: `cairn --version` failed, the mirror's example named switches that its network lacks, `Faults.csv` was passed over in
silence, and `--service` had a second, stricter parser of prefixes.

405 resaved forms of the network files, a card, a configuration and the four import formats gave no crash. The one silent
change is known and documented: a tool that writes port `1` as `1.0` has named another port, whose link is then quarantined.
`systemd-analyze verify` is still silent, and `security` gives the same scores. The fuzz tests' seeds were run with coverage to
find parsers that none reaches; the workload files and `--at` had none, and now do.

With `GOMAXPROCS=1` in the environment, one drill each of `small`, `demo` and `tenth` (5,000 updates a second for 12 s) had no
change of leader; `tenth`'s p99 was 68 ms. The churn seen earlier is gone.

**A tidying that lost.** The route search warms the cache by summing what it will read, where the view calls `prefetch`. Calling
`prefetch` there too was slower in seven of eight pairs of runs, by about 7%, on a busy machine. The sum stays.

**Tests on starved cores.** The whole suite ran twice with the race detector and three times on two cores, the later runs on a busy
machine. No race showed. Three tests failed, once each. The drill through faults had found [a fault of the client's](verified-reads.md#stale-answers-that-were-older-than-they-had-to-be).
In the lab's shared sockets, a dial that had already given up could still take the place of another and open a stream. And the test of
durability had a minute for all of its 37 or more cuts of power, which take half that under the detector; it now has a minute for each.
Each of the 48 fuzz tests then in the tree ran for 20 s, and none failed.

## The check after the lanes

The ordering, the verifier, the tree's memory, the checkpoints, the route engine and the switches' connections were all replaced in one day, and the checker
was rewritten for speed on the same day. So it was read first, against `eb3a524`, for anything that it no longer saw.

### What the checker had lost, or never had

| Found by reading | Why it matters | Now |
|---|---|---|
| Block time may fall at a change of term, and the rule that it never falls had been relaxed with nothing in its place. | A new leader could have set it to 1970 unseen. | The rule `block time`: within 10 s of when the block, or its parent, was stored. |
| The leader's signature on a block was no longer verified, even on blocks from before the upgrade, which have one. | The upgrade's record was checked less than the release's own. | Verified again. |
| A local copy was checked by its root alone, which the copy takes from a certificate. | A watch that dropped every difference would have passed. | The rule `watch`. The reader adds up the usable links' costs from the listing and the differences alone, and the model keeps the same sum. One missed change spoils every later version. |
| Nothing watched the mirror. | A leap of the archive passed. | The same rule, through the mirror's watch. |
| Offences were recorded and never read. | Every offence now shuts the peer out, so a false one is a fault that the cluster inflicts on itself. | The rule `blame`. |

Recording each difference was the other option for `watch`. It would have added 3,000 records a second for each watcher; the sum costs one number, and misses only changes that cancel exactly.
The rule `in-flight` is gone by design, and `lane` is stricter in its place: it follows every batch, where the old rule followed only the leader's own blocks.
None of the new rules found a fault in the controller.

### Runs before the last commit

All are at full size on separate machines, and none has a violation or a lost update. "Mixed" is three of seven without AVX-512.

| Commit | Drill | Seed | p50 | p99 | Notes |
|---|---|---|---|---|---|
| `d236352` | 130 s; two lose power at a burst, then all seven; mixed | 71302 | 75 | 8,875 | 486 in the second of the two; commits resumed 2.1 s after the restart |
| `d236352` | `crashes.csv+copies`, mixed | 71304 | 110 | **601** | |
| `d236352` | `mesh+lanes.csv+copies`, mixed | 71304 | 85 | **543** | The clocks were 6.5 ms apart. |
| `d236352` | `eviction.csv+copies`, mixed | 71304 | 82 | 389 | |
| `d236352` | `all-lies+copies`, mixed | 71304 | 71 | **768** | Its worst seconds: `equivocate` 1,547, `mute` 1,415, `tease` 906. |
| `fc03072` | 280 s of `normal`, switches cut off for 12, 30 and 175 s | 71305 | 53 | | One home alive: 235 in the worst second. The 30 s backlog was saved 2.6 s after the heal. |
| `38860d8` | `storm+copies` and `kill-bursts+seconds-30`, with 1% of packets lost | 71308 | 60, 81 | 171, 385 | |
| `38860d8` | `crashes.csv` | 71308 | 62 | 432 | |
| `2395e0a` | `all-lies` and `random+lanes.csv` | 71310 | 56, 60 | 283, 357 | |
| `2395e0a` | `mute+stolen` and `kill-bursts+seconds-20`, none with AVX-512 | 71311 | 76, 69 | 479, 484 | `eb3a524` had 576 in the second. |
| `6ae8096` | two liars throughout, and four partitions of 5 s, two of them one-way | 71312 | 89 | 5,703 | No read failed. |
| `f1cc70b` | `replan+kill-bursts+seconds-20+copies` and `replan+wipe+copies` | 71313, 71314 | 69, 56 | **548, 504** | A plan change of 25,000 links on top of the faults |
| `f1cc70b` | `firewalls+pause-bursts`, `grid+isolate-bursts` (20 s each) and `dear-50+equivocate+stolen` | 71313, 71314 | 56, 57, 59 | 284, 297, 216 | |
| `f1cc70b` | `outages.csv+copies` | 71314 | 90 | 5,520 | The switches' machines lagged by 3 s. |
| `f1cc70b` | `islands+wipe` | 71313 | 63 | 263 | **Reads' p99 was 3,530, and 541 failed.** |

[promises.md](runs/promises.md) has the runs of `cbd1d79`. Later commits rename things, and the tests that it names ran at `cbd1d79`, under their former names.

### The mixed cluster, which is still open

Its bad rounds were those in which two liars withhold their votes, so that the quorum needs every slow controller that is honest. The backlog then grew for seconds, which one slow burst does not explain.
The first guess was that a late switch sends its report through all three homes, and that each copy was verified. `6ae8096` verifies a report once, but the tour at `cbd1d79` was no better: 958 ms, on other machines and with another seed.
In its worst round c4, which has no AVX-512, was already 69 versions behind when the equivocators were shut out, three seconds before the burst. A cluster of seven hides two controllers that cannot keep up, until it needs them.
What holds such a controller back was not profiled. With no AVX-512 at all, two 20 s runs had 479 and 484 ms, so it may be worse to be slower than the others, who set the pace of blocks, than for all to be slow.

### Reads stalled after a split

`islands` cuts every trunk at time 0, just as the readers begin. The first landmarks were taken before the cuts committed, so their first 64 searches each covered a whole region and found nothing. Those searches define
what is usual, so nothing later counted as excess, and the landmarks were kept for their whole lifetime. The benchmark of that shape had shown over 32,000 routes a second, because it builds its bounds after the cuts.

| Change | Reads' p50 | Reads' p99 | Failed |
|---|---|---|---|
| None | 190 | 3,530 | 541 |
| A search that finds no route is all excess | 26 | 918 | 0 |
| And the renewal starts a new era | 28 | 312 | 0 |

Each is one run of seed 71313, and the last was on other machines. The test still failed after the first change, which showed the second fault: a renewal copies the era's least weights, in which the cut links are still up, and on a quiet network the era never ends.

### Two failures that were none

A build with the race detector played `crashes.csv` and `eviction.csv` on a small network, on a busy machine. It found no race, but both drills failed.

- `crashes.csv` stopped for good. Starts took 4 s, so c2 had not yet rejoined after its rollback when c1 and c6 were wiped. Three had lost their memory, which only a recovery mends. The first guess, a stall in the lanes, was wrong.
- `eviction.csv` broke `staleness` 57 times. The 20 reads that were listed had each taken over a second, which is how long a client waits for more replies before it settles for what it has. The rule was left as it is, and now prints the read's time.

### The upgrade, by the runbook

The released lab ran a tenth of the network at 2,000 updates a second, with the released `cairn` as its controllers and as an archiving mirror. The mirror was upgraded, and then all controllers together.
One was restored from a released backup, and all were killed. Both releases' `inspect` gave the same root for a released folder. The new mirror exported a version from the released archive with the same links and flows
as the released one had, and its history named no gap after the mirror's first version. The released `inspect` read a new backup, and the released client exported the same final view.

### A recovery that failed once

At `cbd1d79`, on a machine with a load of over 100, c6 exited 33 ms after `recovery.csv` restarted it. The other three went on, and the checker found nothing else. The script that ran it deleted the logs, which was a mistake. The likely cause is that
`recover apply` had not finished in the 8 s that the schedule allows, so that c6 was still sealed. The same seed then passed, with the operators done in 2 s. Both runs are reported.

## The check beside the second round of speed

Seven changes of course went on at once: an AVX2 verifier, one budget for each peer, shared connections, a quicker change of leader, pooled entries, holds at the gate, and resumed sessions.
This time each commit was read within minutes of landing, and the checker was first asked what it would *not* see if one of those went wrong.

### What a quorum hides

The checker judged outcomes, and a quorum exists to make the outcome right when a controller is wrong. So a fault that strikes one honest controller, which is just what a new kernel on some processors gives, could pass every rule.

| The fault | Why it passed | The rule now |
|---|---|---|
| One controller makes another block of the same cut. | It is outvoted, fetches the others' view, and its export is right. | `agreement`: one cut on one parent gives one block. |
| One home finds true signatures false. | The switch turns to another home. | `refusal`: no report that commits was called invalid. |
| One controller lags, and calls itself fresh. | A client needs three to say so. A plain call does not. | `freshness`, now also of each controller's own status. |
| A vote goes out with no block, no lock, or no record of it. | It matters only if the power fails just then. | `voting`: each vote follows what it promises, and each vote in a certificate was stored. |
| Nobody blames a forger. | No rule asked, although that is half of promise 2. | `attribution`. |

For `attribution`, the liars could have recorded each forgery. The record already tells, though: a batch that a final cut names and that nobody recorded was made up by a lie. The price is that a forger who also stuffs its lane is passed over.

Each rule catches a doctored record. None found a fault in the controller. Their one alarm was the lab's: `postdate` moved the whole clock of the replica inside the liar, which then dated its records 10 s ahead for minutes.
I exempted such controllers at first. The lie now moves only the time of day, and the exemption is gone.

### What reading found

| Change | The fault | Shown by | Outcome |
|---|---|---|---|
| A larger share of a lane for one switch, to speed up a boot | It undid the mend of an [earlier attack](attacking-lanes.md#what-running-found). | `TestAStolenKeyCannotClogHonestLanes` at the storm's rate: 217 ms against 106. At its default rate it passed. | The larger share holds only in a surge. |
| Less room at the gate for large reports | A stolen key could hold two thirds of it, where it had held a quarter. The test of that had been given an empty gate. | the test, with that line taken out | A quarter again, and the test as it was. |
| Pooled entries, and a list of stalled reports for the gateway | Each was right alone. Together, another goroutine read entries that had gone back to the pool. | reading; a drill under the race detector just before the second change was clean | The list holds values, and the simulator wipes released entries. |
| A fine for a pardoned controller's old replays | A test's wait was tripled for all seven of its lies. | the diff | It is longer only for `replay`, whose sender is [fined after its pardon](one-budget.md). |

Suspicions that came to nothing, all argued and none run:

| Suspicion | Why not |
|---|---|
| Liars make an honest peer overdraw its budget, by its echoes or forwarded cuts. | The lanes' rate holds those to about a twentieth of what it earns. |
| Tracing dead branches brings back the twin of an honest batch. | The trace follows a count and a link, and the twin differed only in its length. |
| A lying favourite holds a switch's changes for 2 s. | A hold counts only while all three homes say that the cluster is crowded. |
| Liars claim to be near, and so make every honest leader give way. | The leader counts two peers fewer, so the nearest honest one never does. |
| A session ticket outlives a revoked key. | Both ends check the key again when they resume. A controller's key can forge tickets, but only to that controller. |
| A liar's backup carries false link costs, which no root covers, into a restored controller. | `restore` and `recover` write the view without them, and they are derived again. A later reading took this for a fault, and 0f9d56b's message wrongly says that it was one. That commit only makes it a rule of the reader too: none but a folder's owner uses the saved costs. |

### Second readings

The last mends of the round before are as strict as what they replaced. The ration's tests only wait for a state that they had assumed. The mirror's liars must now be caught before the honest answer, which is stricter.
`rush` now sends the 2,000 cuts a second that it always claimed to. One comparison of the mirror's two listings is repeated until their stale tags agree, and so would miss a tag that flaps; the listings are still compared every time.
The limit of `TestABurstGivesTwoSlowLeadersLittleMoreTime` is 210 ms again.

The rule `block time` now dates a block by the third controller to store it, not the first. That is no weaker than the claim, since a lying leader stores its own block before any honest voter has judged its time.

### Better mechanics

- **Power cuts of all seven** are made one machine at a time, 0.8 s apart. Commits stop at the third, so the last four had long synced everything, and the earlier runs tested less than they seemed to. All seven processes are now frozen at one moment first.
- **The upgrade** now runs at full size on separate machines. The released lab plays `blackout`, and its program is replaced on disk before the kill, so the restart is the upgrade, under a storm from released switches and readers.
- **Three verifiers** share one cluster: AVX-512, AVX2 and the library.

### An update that was not lost

One drill with a stolen key counted a link-down of the robbed switch as lost. The first explanation was that the switch had nothing to say, because its neighbour's link-down had committed. That would have been a fault:
after a boot an agent reports every broken port that its record shows as up, whatever the neighbour has said.

The record shows something else. The link had been cut and mended a minute earlier, while the thief had just ended the switch's boot. The neighbour's link-ups named that boot, so all were saved and superseded, and the robbed end's statement stayed "down".
At the next cut it rightly said nothing. The ledger had taken every saved link-up for both ends' statement.

Excusing the robbed switch's link-downs was the easy mend, and would have hidden a real loss. The ledger now passes over only a link-up that names a boot which a thief had ended in an earlier block. The same record then has no loss, and a test shows that the down is still wanted in every other case.
The record also shows what a thief can do: the real switch did not get a boot in for 67 s, and the link stayed down in the view for that time although it worked.

### The final runs

[promises.md](runs/promises.md) has every run of `0efbb73`: 17 on separate machines and 5 on one, with seeds that nobody had used. None had a violation or a lost update. The ledger's mend came after, and makes no difference to them.
Before the freeze, 23,000 seeds of the simulator and 25 searches for delays ran on five builds along the way, and none failed. Three rehearsals on separate machines passed too.

One line of the controller changed afterwards, in `96e98b6`: of two equal batches, a new term now keeps the later, where a map's order had chosen. Both hold the same bytes, so it can change only whether one is verified again.
It was checked on one machine alone, with 2,000 new seeds, and `crashes.csv`, `lanes.csv` and `lies.csv` on the small network. All passed. The lab's export also tries once more now if its connection is given up; what it exports is checked as before.

The mixed cluster, which was the open miss, is closed: `all-lies` with three controllers on AVX2 had a p99 of 176 ms, where the library had given 958. That is one run each, on other machines.

**A stall that was the lab's.** One run of `lies.csv` stopped for 9.2 s. Its schedule has the leader and `next` flood from 19 s. Each controller's supervisor finds those roles for itself, and the leader, c7, was deposed within a few milliseconds of its first junk.
So c2's supervisor, asking a moment later, found that c2 was now next, and three controllers flooded. The result's own list of outages had already said that no honest quorum was left. The same seed then gave 285 ms, and both runs are reported. The race is still in the lab.

**A figure that is wrong in `result.json`.** After a recovery that shrinks the cluster to four, it still counts seven, and says that the outage never ended. The commits and the checker show that it did.

Still in doubt:

- The boot of the network often deposes its first leader. That costs nothing, but it moves the faults that are aimed at `leader`, so the liars in the run with splits were c2 and c3, and not the two that its splits were drawn round.
- In that run the median was 131 ms, and single seconds between the splits reached 545, where the same lies alone gave 55 and a worst 5 s of 313. Those were other machines, and I did not trace it.
- `islands+wipe` had reads at 910 ms at the 99th percentile, against 560 the time before. None failed.
- The lab's shared sockets now end their streams at a steady pace. That is closer to a kernel, but it changed what the drills at ten times the network measure.
