# Promises and their checks

*This report was a page of the manual up to 4f6cd8d. The current figures are in [performance](../../docs/performance.md).*

Cairn makes four promises, which hold while at most two of its seven controllers crash, pause, restart, are cut off or lie. This page
sets each of them, and each other claim of the manual, beside its test and its latest result.

Promises 1, 2 and 3 hold in every run of the fourth release below, through real power cuts, partitions and lost packets: **the checker found no broken rule, lost update or wrong route in any of them.**
Promise 4's 500 ms holds in all 12 of this page's runs on separate machines to which it applies, with a p99 of 108 to 374 ms, also where some controllers lack AVX-512. It is a 99th percentile, and
[no bound](#not-met) on every update.

**Those runs are of commit 0efbb73, just before that release, and did not meet the many [bugs](../bugs) that have been fixed since.** [The present code](#the-fifth-release) has run only on one machine.
The tests are its own, and the [known issues](../../README.md#known-issues) are the bugs that are still open.

[performance.md](performance.md) has the stricter targets for speed, and [the journal](../audit.md) has the earlier runs.

## The four promises

Each promise is tested in two ways. Tests aim at one fault each, and `go test ./PACKAGE -run NAME` runs one. Drills record everything that switches and
readers send and get, and the [checker](../../lab/docs/checker.md), which shares no logic with the controller, holds that record to its rules.

| Promise | Checker's rules | Tests | Result |
|---|---|---|---|
| 1. Honest controllers never disagree on a committed prefix, or on the view at a version. | `agreement`, `chain`, `voting`, `opening`, `cut`, `lane`, `root`, `equal answers`, `export` | `lab/sim`: `TestChaos`, `TestOneLogGivesTheSameRootsAndRoutesInSeparateProcesses`; the [models](../../spec/README.md) | Holds in every run, also when the controllers verify signatures in three different ways. |
| 2. Nothing commits without its switches' signatures. | `evidence`, `order`, `root`, `route` | `lab/liar/theft`; `internal/state/view`: `TestReplayedUpAfterDown` | Holds in every run, and against each [forgery](#forgeries). |
| 2. Forged or replayed evidence is attributed to its sender. | `attribution`, `conviction`, `blame` | `lab/drill/node`: `TestProvableLiesConvictFollowers`; `lab/sim`: `TestEveryLieConvictsOnlyWhatIsProvable` | No run convicts or shuts out a controller that had not lied. The liars that forge, replay or equivocate in the schedules below are convicted. |
| 3. Saved means certified by 5 of 7, and survives any crash or restart. | `certificate`, `saved`, `memory`, `final state` | `lab/sim`: `TestPowerFailsAtEveryWrite`; `internal/controller`: `TestEveryControllerLosesPowerAtOnce` | Holds in every run. Every receipt outlasts the power cuts of all seven, and the recovery. |
| 4. With five honest controllers connected, p99 is within 500 ms at 5,000 updates a second. | none; the drill gives `promise_4` in `result.json` | `lab/sim`: `TestBadLeadersAreReplacedInTime`, `TestNoPlotDelaysAReportPastTheBound` | p99 is 108 to 372 ms with AVX-512 everywhere, and 176 to 374 ms in mixed clusters. |
| 4. Otherwise writes are refused, and reads are tagged stale. | `refusal`, `freshness`, `staleness`, `monotonic reads` | `lab/drill/node`: `TestASplitTurnsBothSidesStaleAndHeals`; `internal/controller/delivery`: `TestAStaleControllerRefusesButTakesTheReportUpOnceFresh`; `client`: `TestWithoutAQuorumAnswersAreStale` | Holds in every run. In `outages.csv` all are stale 441 to 473 ms after the quorum is lost. |

## The fifth release

These are single runs of commit 3ea3f5a7 at 5,000 updates a second, with readers, on one 32-core virtual machine (AMD EPYC) that had some other work. None lost an update or broke a rule of safety. **One missed the 500 ms.**
Times are in ms, and steal is the share of the cores' time that the host took.

The lab's [drills](../../lab/README.md#named-drills) ran on the reference network, as `./figures --gen '--seed SEED' ./cairn-lab DRILL`. No read failed.

| Drill | Seed | p50 | p99 | Worst 5 s | Steal |
|---|--:|--:|--:|--:|--:|
| `all-lies` | 91103 | 74 | 452 | **852** | 3.6% |
| `kill-bursts+seconds-60` | 91104 | 85 | **532** | **761** | 2.5% |
| `pause-bursts+seconds-60` | 91105 | 63 | 314 | 338 | 4.3% |

The fourth release has a p99 of 486 ms in the same `kill-bursts` on that machine, with 7.3% steal. On a quiet host, with two such faults in 25 s, the fifth has [223 and 232 ms](../cost-of-fixes.md#two-kills-in-a-burst-with-all-the-fixes), and the release 200 and 210.

A second, independent harness and checker, which are not in this repository, found all four promises kept in two storms of 900 switches, with 1.36 million updates and 89,000 reads.
Their latencies leave out agents that were restarting, and each outage until all seven controllers were ready again.

| Faults | Between sites | p50 | p99 | Longest wait | Steal |
|---|---|--:|--:|--:|--:|
| Kills, pauses, cuts, wipes, rollbacks, disk faults, power cuts, a replacement and four outages | no delay | 19 | 131 | 537 | 0.1% |
| 15 kinds of lie, kills, pauses, cuts, wipes, rollbacks, two evictions and four outages | 10 to 25 | 62 | 159 | 775 | 0.1% |

**Not shown:** the 500 ms at full size in an eviction beside a liar, or after repeated cuts of the largest site. Both [missed it](../cost-of-fixes.md#the-record-after-the-last-fixes) at an earlier commit on 17 busy cores, the second by seconds, and have not been played again.
[The journal](../last-storms.md) has the details and earlier storms, most of which missed it on 12 cores. [cost-of-fixes](../cost-of-fixes.md#the-sum-as-released) compares the two releases on an idle machine.

## The fourth release's runs

Unless its row says otherwise, a run is 60 s of the reference storm: 12,000 switches, 5,000 updates and 2,000 route questions a second, and round trips
of 10, 20 and 25 ms between the sites. In such a run the checker tests about 300,000 receipts, walks over 100,000 routes, searches for a better one than
about 4,000 of them, and computes the final Merkle root. Each row is one run, and the tables hold every run of this check. [performance.md](performance.md) has further runs, among them the longest storms and ten times the network, which the checker judges too. Times are in ms unless they say otherwise.

### On separate machines

Seven 4-core virtual machines (AMD EPYC, ext4) hold the controllers, and three of 8 cores the switches and readers. Their virtual network runs on those same cores, and takes
about a third of what a controller's machine spends in a storm. The machines differ in speed, from each other and from hour to hour.

A name in the first column is one that [`figures`](../../lab/README.md#separate-machines) plays, and a name that ends in `.csv` is a schedule in [this folder](../../lab/schedules). With `copies`, each site's reader also
keeps a local copy and reads linearizably. The processors all have AVX-512, so the other [verifiers](../../docs/design/view.md#signatures) are chosen with `GODEBUG`.
In a *mixed* cluster, c2, c4 and c7 run with `cpu.avx512f=off`, and so use AVX2. With *three verifiers*, c7 also has `cpu.avx2=off`, and uses the library.

```sh
./figures --self a1 --controller-hosts a1,a2,a3,b1,b2,c1,c2 --switch-hosts dc1=a9,dc2=b9,dc3=c9 --load 0 --gen '--seed 1' ./cairn-lab crashes.csv
```

These runs keep five honest controllers connected, so the 500 ms applies.

| Drill | Faults | Seed | p50 | p99 | Worst 5 s | Longest gap | Reads' p99 | Failed reads |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| [`crashes.csv`](../../lab/schedules/crashes.csv) | Kills, pauses, cuts, wipes and rollbacks, most of the leader | 14546 | 50 | 262 | 374 | 136 | 205 | 0 |
| `crashes.csv+copies`, mixed | The same | 14541 | 54 | 321 | 424 | 187 | 181 | 0 |
| `mesh+`[`lanes.csv`](../../lab/schedules/lanes.csv)`+copies` | One controller tells two or three lies while another crashes, on a geometric mesh | 14546 | 49 | 271 | 360 | 156 | 162 | 0 |
| `random+lanes.csv`, three verifiers | The same, on a random graph | 14547 | 56 | 374 | 403 | 307 | 211 | 0 |
| [`lies.csv`](../../lab/schedules/lies.csv), three verifiers | Pairs of controllers stall, censor, flood, forge and give false answers | 14547 | 62 | 285 | 410 | 157 | 120 | 0 |
| [`subtle.csv`](../../lab/schedules/subtle.csv), three verifiers | Pairs of controllers tell lies that are meant to look like load | 14547 | 53 | 230 | 394 | 85 | 98 | 0 |
| `all-lies`, mixed | 320 s, in which the leader and its successor tell another of 32 [lies](../../lab/docs/lies.md) at each burst, with a stolen switch key | 14541 | 45 | 176 | 404 | 251 | 94 | 0 |
| `mesh+quiet-lies+equivocate+copies+seconds-40` | Two controllers tell five lies each, throughout | 14546 | 55 | 272 | 313 | 69 | 163 | 0 |
| [`eviction.csv`](../../lab/schedules/eviction.csv)`+copies` | Two liars, a dead controller and the leader are replaced in turn | 14546 | 50 | 225 | 522 | 170 | 209 | 0 |
| `replan+kill-bursts+seconds-20` | Two plan changes of 25,000 links, while the leader and its successor are killed in each burst | 14546 | 52 | 372 | 406 | 239 | 246 | 0 |
| `islands+wipe` | 20 s in which every region is cut off, and a wiped controller catches up past a liar | 14546 | 45 | 108 | 113 | 21 | 910 | 0 |
| `kill-bursts+seconds-30` | The leader and its successor are killed in each burst, and the network drops 1% of all packets | 14548 | 66 | 333 | 410 | 176 | 264 | 0 |

In these runs the quorum, or the switches' way to it, is gone for seconds, so the 500 ms does not apply. In the first three, the machines' own network and disks made the faults.

| Drill | Faults | Seed | Result |
|---|---|--:|---|
| `copies+seconds-80`, three verifiers | One controller loses power, and then two. Then all seven are frozen at one moment and lose power, for 8 s. Unsynced writes are dropped. | 14542 | The worst second's p99 is 144 with one down, and 290 with two. Commits resume 1.1 s after all seven restart, and the backlog drains in 4.2 s. 13,915 reads fail. |
| `mesh+quiet-lies+equivocate+copies+seconds-60` | Two controllers lie throughout. The cluster is split three times for about 5 s, once in one direction only. | 14543 | The longest gap is 5.1 s. 27,775 reads are tagged stale, and 98 fail. Between the splits, the worst second's p99 is 545. |
| `normal+copies+seconds-150`, the run with long cuts | At 800 updates a second, all switches and readers are cut off from two of the three sites for 10 s. Then they are cut off from all for 30 s, and then a third of them for 75 s. | 14544 | With one site in reach, the worst second's p99 is 242. After each long cut the backlog is saved within 3 s of the heal. The reads of readers that are cut off fail. |
| `lies.csv`, three verifiers | The leader changed just as the lab looked for `next`, so *three* controllers flooded the others for 8 s, which is one more than Cairn tolerates. The first table has the same seed played again. | 14547 | Nothing commits for 9.2 s, and 24,298 reads are tagged stale. No read fails. |

### On one machine

These ran on the preset `tenth`, of 1,200 switches, on a 32-core virtual machine that was busy with other work. So they show what is kept, and not how fast. The first two add 1,000 services and an archiving mirror.

| Schedule | Faults | Seed | Result |
|---|---|--:|---|
| [outages](../../lab/schedules/outages.csv) | Two lie throughout. Three are cut off, paused and killed, and all seven are killed twice. | 14550 | Passes. The mirror skips no version. |
| [recovery](../../lab/schedules/recovery.csv) | The site of three is lost for good. The operators recover from four survivors, of which one lies to readers. | 14550 | Passes. |
| [flicker](../../lab/schedules/hosts/flicker.sh) | 26 power cuts, of some controllers or of all, some while they start | 14550 | Passes. |
| [siege](../../lab/schedules/hosts/siege.csv) | Two lie throughout, and bridge two splits. The five honest ones lose power, and then all seven. | 14550 | Passes. |
| [cuts](../../lab/schedules/hosts/cuts.csv) | Eleven cuts between controllers, or between them and switches, many in one direction | 14550 | Passes. |

```sh
lab/schedules/run.sh recovery 1 recovery tenth    # about 2 minutes, with cairn-lab and cairnctl on the PATH
cairn-lab gen tenth net --seconds 60
go run ./lab/drill/hosts "$(which cairn-lab)" net lab/schedules/hosts/power.csv power    # about 2 minutes
```

`lab/drill/hosts` gives each controller a network namespace and a disk image. It needs Linux, root, loop devices, `ip`, `unshare` and
`mkfs.ext4`. It exits 0 only if the switches settle, all seven controllers are exported, and there is no violation and no loss.
Its schedule is a `faults.csv` with the lab's [actions](../../lab/README.md#faults), except `evict`, and five more:

| Action | What happens to the target |
|---|---|
| `power-off` | Its processes stop, its ext4 file system shuts down with no flush of data or journal, and its link vanishes. No peer sees a connection close. |
| `power-on` | It gets a new network stack, mounts its disk with a cold cache, and starts. |
| `cut`, `drop` | The router drops the packets between it and `arg`: both ways, or only those that it sends. |
| `mend` | All cuts end. |

Their targets and args are lists, joined by spaces, of controllers, sites, `leader`, `next`, `switches` and `all`. `peers` is
the controllers that the other side does not name, and `others` adds the switches and readers. The lab adds the delays.
[flicker.sh](../../lab/schedules/hosts/flicker.sh) writes a random schedule of about 25 power cuts.

### The upgrade

The [documented upgrade](../../docs/operating/upgrade.md) from the third release to the fourth was played on the separate machines, 8 s into a full storm from that release's switches and readers (seed 14545). All seven controllers
were killed, and started again as the fourth on the same data folders. Commits resumed 1.0 s after the restart, and the backlog was saved in 4.6 s. No update was lost, no read failed, and the checker passed the whole record, from both sides of the upgrade.

To repeat it, play `blackout+processes-of-4000+seconds-30` with the earlier `cairn-lab` and without `--load 0`. Once the switches have loaded, move the new `cairn-lab` to the same path on every machine. The upgrade to the fifth has run only on one machine, as in the three [upgrade tests](../../lab/README.md#testing-an-upgrade).

## Forgeries

`go test ./lab/liar/theft` runs five real controllers. The thief speaks the real protocols with the keys of two controllers, two
switches, one operator, the on-call engineer and a reader. No false link, and no route round the firewall, is accepted.

| Aimed at | Tried |
|---|---|
| The view | an unplanned link; a cost below the floor; an old "up"; a report in another's name; another's old report; both again as a controller's batch |
| A countersignature | missing; by the wrong switch; of another statement, cluster or purpose; of small order; with its scalar past the group's order; with a second cost appended |
| The plan | the policy removed, or the thief's switch made a firewall, signed by one operator, by one twice, with a stranger, with another change's signatures, or by the on-call key |
| A reader's routes | the direct route, signed by both controllers, at the true version and one far ahead |
| A reader's facts | a false view with two votes, repeated votes, votes in others' names, a lock's votes or another block's; as a true block's parent; under a roster or a recovery of the thief's |

## Other claims

Every test on this page passes.

| Claim | Page | Package and test |
|---|---|---|
| An honest controller is never convicted, or shut out. | [protocol](../../docs/design/consensus.md#lies) | `internal/state/accuse`: `TestHonestSendersAreNeverConvicted`; `lab/sim`: `TestPaddingGetsNoHonestControllerBlamed`; the rule `blame` |
| A peer that wastes a controller's time is not listened to, until it is pardoned or has paid. | [protocol](../../docs/reference/protocol.md#bad-input) | `internal/replica/police`: `TestEachOffenceAddsASecondUpToALimitAndIsThenForgotten`; `lab/sim`: `TestAWindowOfForgeriesCostsItsSenderSeconds`, `TestPardonedFloodersMakeUpAQuorumAtOnce` |
| Two liars and a stolen key delay a report by no more than the stated bound. | [protocol](../../docs/reference/protocol.md#the-worst-delay) | `lab/sim`: `TestVoidedOpeningsAndForgeriesStayWithinTheBound`, `TestAStolenKeyCannotClogHonestLanes`, `TestPairsOfLiesKeepThePromise` |
| A far controller is passed over as leader, and liars cannot make a near one seem far. | [protocol](../changing-leader.md#a-leader-near-a-quorum) | `lab/sim`: `TestTheFarSiteIsPassedOverWhenATermEnds`; `internal/replica/pace`: `TestLiarsCannotMakeALeaderNearAQuorumGiveWay` |
| A slow or censoring leader is replaced, and liars cannot depose an honest one. | [lies](../../lab/docs/lies.md) | `lab/drill/node`: `TestTwoBadLeadersInARow`; `lab/sim`: `TestLyingLanesDeposeNoHonestLeader`, `TestAStolenKeyDeposesNoHonestLeader` |
| A change of leader loses no report. | [protocol](../../docs/design/consensus.md#replacing-the-leader) | `lab/sim`: `TestChangeOfLeaderLosesNoBatchAndMovesNoData`; the rule `lane` |
| Block time stays near the clocks, and comes back with them. | [protocol](../../docs/design/consensus.md#block-time) | `lab/sim`: `TestBlockTimeComesBackWithTheClocks`; the rule `block time` |
| Overload is pushed back, and a flood starves nobody. | [protocol](../../docs/reference/limits.md#consensus) | `lab/sim`: `TestOverloadIsPushedBack`, `TestFloodsLeaveMemoryFlat` |
| Cairn's own verifiers, for AVX-512 and for AVX2, and the library give the same verdicts. | [signatures](../../docs/design/view.md#signatures) | `internal/signed/keys`: `TestEveryRThatZIP215AllowsGetsOneVerdict`; `internal/signed/keys/comb`: `TestSmallOrderAndNonCanonicalEncodingsAgreeWithTheLibrary`; the mixed runs |
| A version that is being read is not freed or changed. | [view](../../docs/reference/view.md) | `internal/state/merkle`: `TestForksAndReadersKeepTheirVersionsAndAllElseIsFreed` |
| A wiped or rolled-back controller catches up before it votes or answers, past lying peers. | [storage](../../docs/reference/storage.md) | `lab/sim`: `TestEachDiskIsWipedAndRolledBackInTurn`, `TestCatchUpEndsDespiteTwoLiars` |
| A damaged, full or failing disk loses nothing unnoticed. | [storage](../../docs/reference/storage.md) | `internal/storage/wal`: `TestNoDamagedByteLosesRecordsSilently`, `TestWhatOpenVisitsAfterAFailedSyncIsDurable` |
| A power cut during a checkpoint leaves a whole one. | [storage](../../docs/reference/storage.md) | `internal/storage/snapshot`: `TestPowerCutAtEveryWriteOfASeriesLeavesOneWholeSnapshot` |
| Four survivors recover with no loss, and the old epoch is fenced off. | [storage](../../docs/operating/recovery.md) | `lab/runbook`: `TestTheLargestSiteIsRecoveredFromOneDesk`, `TestTheLargestSiteIsLostForGoodUnderWrites`; `internal/signed/cert`: `TestLineageFollowsOnlyProvenChanges` |
| Stored data opens in later releases. | [storage](../../docs/reference/storage.md) | `internal/storage/store`: `TestStoredFoldersOpenWhole`; `internal/replica`: `TestFoldersFromBeforeLanesOpenWholeAndGoOn` |
| The link costs that a checkpoint saves are the view's own, and none is taken from a backup. | [storage](../../docs/reference/storage.md) | `internal/state/view`: `TestSavedLinksAreThoseThatWouldBeDerived`; `internal/storage/snapshot`: `TestLinksAreNotTakenFromABackup` |
| An abandoned recovery order erases nothing and stops no controller, and one that the old cluster has overtaken never begins. | [storage](../../docs/reference/recovery.md#void-orders) | `internal/rescue`: `TestARunningControllerKeepsWhatAnAbandonedOrderWouldLose`, `TestASurvivorThatHasVotedOnIsNotSealed`; `lab/runbook`: `TestNewMembersAskTheOldOnesBeforeTheyVote`; `lab/sim`: `TestOneLiarStopsNoControllerWithAnAbandonedOrder` |
| A controller is evicted and replaced under writes, and liars cannot halt the cluster then. | [operations](../../docs/operating/controllers.md#replacing-a-controller) | `lab/runbook`: `TestAForgerIsEvictedFromTheAlarmToItsReplacement`; `lab/sim`: `TestEvictionThatOnlyTheLiarsSeeCertifiedLosesNothing` |
| A controller that slept while all its peers were replaced votes again, and believes no stranger. | [operations](../../docs/operating/controllers.md#maintenance) | `lab/sim`: `TestMemberThatSleptThroughTheReplacementOfAllItsPeersVotesAgain`; `internal/controller`: `TestAStrangerWithUncertifiedChangesOfMembersIsRecordedAndNotBelieved` |
| Status counts a controller as well only if its votes arrive. | [monitoring](../../docs/operating/monitoring.md) | `internal/controller`: `TestAControllerWhoseDiskHangsIsNotCountedWell`, `TestAControllerWhoseVotesDoNotArriveIsNotCountedWell` |
| A route is the cheapest that meets its policy, on any shape of network. | [routes](../../docs/using/routes.md) | `internal/state/route`: `TestRoutesAtManyVersionsMatchDijkstra`, `TestEveryShapeMatchesDijkstraThroughAStorm`, `TestInheritedBoundsGiveTheRightRoutesAfterEachChangeOfWiring`; the rule `route` |
| A split of the network does not keep searches slow. | [routes](../../docs/using/routes.md) | `internal/state/route`: `TestBoundsThatWereBuiltJustBeforeASplitAreSoonRenewed` |
| Routes avoid a link between two silent switches, and an outage moves nothing. | [routes](../../docs/using/routes.md#silent-switches) | `internal/query/routers`: `TestRoutesAvoidALinkBetweenSilentSwitches`, `TestNothingMovesWhenAllSwitchesFallSilentAndComeBackOneByOne`; the run with long cuts |
| A link with no cost of its own has the plan's, and changing it loses no packet. | [operations](../../docs/operating/changes.md) | `lab/check`: `TestCheckerAndViewAgreeOnLinksThatTakeThePlansCost`; `lab/ovs`: `TestChangingACostLosesNoPacket` |
| Two liars change no reader's answer, and a client never goes back. | [api](../../docs/using/reading.md) | `client`: `TestTwoLiarsChangeNoAnswer`, `TestNeverGoesBackToAnOlderVersion` |
| Liars cannot make a stale answer look fresh, or make it older. | [consistency](../../docs/guarantees.md#reads) | `client`: `TestLiarsCannotMakeAStaleClusterLookFresh`, `TestLiarsCannotHurryAPollBackToAnOldVersion` |
| A linearizable read sees everything that was saved before it began. | [consistency](../../docs/guarantees.md#reads) | `client`: `TestALinearizableReadSeesTheLastWriteWhateverTwoLiarsClaim`; the rule `freshness` |
| A local copy gives every change, whatever its nearest controllers send. | [api](../../docs/using/reading.md#a-local-copy) | `client`: `TestACopyGivesEachVersionWhateverItsNearestControllersSend`; the rule `watch` |
| Readers do not swamp busy controllers, and liars cannot stretch their patience. | [api](../../docs/using/reading.md) | `client`: `TestReadersDoNotSwampBusyControllers`, `TestSlowLiarsCannotStretchAReadersPatience` |
| Sending a write again is safe. | [consistency](../../docs/guarantees.md#writes) | `lab/sim`: `TestCopiesFireNoTimer`; `internal/controller/delivery`: `TestACarrierGivesOneReceiptAndAgainOnRequest` |
| One key, or silent strangers, cannot keep readers or switches out. | [api](../../docs/reference/limits.md#readers) | `internal/query/api`: `TestOneKeyCannotTakeEverySeat`; `internal/controller/gateway`: `TestSilentStrangersCannotKeepASwitchOut` |
| A liar cannot fill a reader's memory, nor a reader a controller's. | [api](../../docs/reference/limits.md#readers) | `client`: `TestALiarCannotFillAReadersMemory`; `internal/query/api`: `TestLargeRequestsCannotAllBeDecodedAtOnce` |
| Only the plan's keys can connect, and only operators change the plan. | [plan](../../docs/operating/changes.md) | `internal/net/transport`: `TestBothEndsMustHoldTheirKeys`, `TestATicketOutlastsARestartButNotTheTrustInEitherKey`; `internal/state/plan`: `TestWhoMaySign` |
| Two lying homes cannot mislead a switch, and it notices a stolen key. | [switches](../../docs/design/switches.md) | `internal/switches/reporter`: `TestTwoLyingHomesCostOneHedgeAndNeverMislead`, `TestTwoLiarsGainLittleByStintingCredit`, `TestStolenKeyIsNoticedAndItsLiesMended` |
| A home that drops reports loses its switches. | [switches](../../docs/design/switches.md#where-a-report-goes) | `lab/sim`: `TestDelivery` |
| A switch soon reports again after a silent cut. | [switches](../../docs/design/switches.md#where-a-report-goes) | `agent`: `TestASwitchThatIsCutOffDialsAgainWhileItsDialsHang`; the run with long cuts |
| Rules need f+1 controllers, and no mixture of them loops or bypasses. | [services](../../docs/using/services.md) | `internal/state/decision`: `TestTwoLiarsCannotMakeADecision`; `internal/controller/forwarding`: `TestNoOrderOfChangesLoopsOrBypasses` |
| A one-way failure carries no route, and an agent's restart loses no packet. | [ovs](../../docs/installing/open-vswitch.md) | `lab/ovs`: `TestOneWayFailureCarriesNoRoute`, `TestAgentRestartLosesNoPacket` |
| A port takes labels only from its planned neighbour. | [ovs](../../docs/installing/open-vswitch.md) | `lab/ovs`: `TestEveryPortWithoutALinkIsFenced`, `TestUnwiredPortIsFenced`, `TestRevokedNeighbourIsFenced` |
| A mirror checks what it follows, and a watch has no gap. | [mirror](../../docs/operating/mirror.md) | `internal/mirror`: `TestTwoLiarsNeitherStallNorMislead`, `TestAWatcherSeesNoGapOrIsToldToStartAgain`; the rule `watch` |
| An archive has no gap after an outage, and opens after a recovery with a loss. | [mirror](../../docs/operating/mirror.md#after-an-outage) | `internal/mirror`: `TestAnArchiveHasNoGapThoughEveryControllerRestartedWhileItWasDown`, `TestAnArchiveOpensThoughARecoveryGaveUpItsNewestVersion` |
| Files read as spreadsheets save them, and an import keeps their meaning. | [files](../../docs/reference/files.md) | `internal/state/netfile`: `TestFilesAsSpreadsheetsSaveThem`; `internal/cli/importer`: `TestAnImportKeepsTheFilesMeaning` |

## Not met

- **The 500 ms is a p99 over a run, and no bound.** In `eviction.csv`, the 5 s around the replacement of a dead controller had a p99 of 522 ms. With two faults the slowest single update took 1.2 s, and 1.7 s when packets were also being lost.
  The protocol's own [bound](../../docs/reference/protocol.md#the-worst-delay) for the unluckiest report is about 795 ms, under attacks that liars cannot keep up. It starts when an honest home has the report, and is longer with more than seven controllers.
- **A switch may need seconds to reach an honest home** after controllers restart. Waits of up to 5 s were measured in the [storm of 30 minutes](performance.md#a-storm-of-30-minutes), in which one minute's p99 was 688 ms.
  Their [likely cause](../bugs/only-silent-homes.md) is fixed, but that storm has not been played again.
- **At ten times the network, two kills in every burst missed the 500 ms**; see [growth.md](growth.md). That too has not been played again.
- **A stolen switch key can silence that switch,** which is then marked as contested until it has a new key. Its updates are saved once the thief stops. In drills they waited for 60 to 90 s, and a link of that switch stayed down in the view meanwhile.
- **Thousands of switches need up to 3 s after a long cut**, where the target is 2 s. Each makes a new TLS connection, and here they all do so from three machines at once.
- **A restarted controller is still a fault until it votes.** In a storm that takes up to 2.5 s, and 3.8 s when all seven start at once. So is a pardoned one, which restarts under its new key. One that has lost its memory is a fault until it has rejoined, and if three are in that state at once, only a [recovery](../../docs/operating/recovery.md) brings the cluster back.
- **The 500 ms needs spare CPU.** On a machine with far more busy threads than cores, p99 is seconds, with or without faults.
- **The larger side of a split that two liars bridge stays fresh** for as long as they help to commit. Its answers hold all that is saved. In `siege` that lasted 1.5 s, and 557 ms for a split in one direction.
- **Attribution is not always conviction.** [docs/design/consensus.md](../../docs/design/consensus.md#lies) says which lies are only recorded, and which of those raise no alert.
- **Reads can fail**: in an overload that leaves them no CPU, and while two liars and a split hold the others up.
- **A rebooted controller waits while two others are down**, until one returns or an operator vouches for its disk. [An old disk with no witness](../../docs/guarantees.md#old-disks) counts as one of the two faults.

## Not checked

- One run of a schedule does not show how often it misses the 500 ms.
- The mixed clusters are fast processors with features switched off. Older processors are slower in other ways too, and no run has the library on more than one controller. Cairn's own verifiers have run only on AMD processors.
- No run has liars while the whole network boots, and only [one schedule on one machine](../bugs/backlog-after-outage.md) has them during a long backlog. Most switches then have one home for some seconds, and one whose home lies waits for its second.
- The rule `attribution` judges the forgers of `lies.csv`, but passes over one that also tells another lie in its lane, as those of `all-lies` do.
- The schedules `power.csv` and `blackouts.csv` were not played in this check. `flicker` and `siege` make the same kinds of fault.
- A power cut here loses the page cache. Torn sectors, a drive's own cache and failed syncs are tested only with a simulated disk.
- The runs hold no real switch, and no recovery that adds controllers or loses a version. Recoveries, the mirror and services run only on one machine, and an earlier release's backups and archives are opened only by tests.
- The simulated switches give each link a cost of its own. So the plan's costs, like fences and health, rest on their tests alone.
- No test runs clocks at different rates.
- Of the readers' calls, the checker sees only routes, watches and exports. It has no rule against a read that fails, and has other [limits](../../lab/docs/checker.md#limits).
- The models cover safety at small bounds. Nothing is proved of the code, and no outside party has reviewed it.
- The [threat model](../../docs/threat-model.md#what-it-does-not-cover) lists what is not promised.
