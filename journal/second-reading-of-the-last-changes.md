# A second reading of the last changes

A model that wrote none of them read the changes from 0dd39ee7 to 1302acf9: every change to a test or a checker, some new product code, and the [shorter manual](shorter-manual.md).
No test was removed, and no limit or seed was changed. Three rules of the record check accept more than they did, each for a reason. One wrong answer was found and fixed.

## Changed tests

| Test or rule | Change | Verdict |
|---|---|---|
| `TestARefusalDoesNotHideThePartsOfUnknownFate` | The rival's write is saved after the file's check, which would now see it. | As strict. The assertion is the same, and fails unless the rival came first. Its sleep is on a simulated clock. |
| `TestIperfIsHeldToALinesBandwidthBothWaysAndASecondLineWaitsForRoom` | The preview of a lower capacity must name the stopped service, where it had to say that it judged nothing. | Stricter. It now needs the links up, as the line before it did. They have the longest keep-alive, and no BFD. |
| The weather and its oracle in `change/simulate_test.go` | One end reports a shut link, where both did. The oracle leaves the link out. | Stricter |
| `TestOnlyTheFirstOfAPairGetsTheOnlyWay` | `Deaf` replaces `Shut`, for the same switch. | The same |
| `TestAStaleControllerQuietsACrowd…`, `TestAServicesHistoryGivesLengthsAndCauses`, `TestOnlyAControllerThatCannotVoteWritesWithoutPauses`, `TestAHurricaneAmongFullLinksEndsWithNoneOverbooked`, the list of pure packages | More is asserted. | Stricter |
| `TestUnderALongPromiseOldBootsContestNoKey` | Its body is shared, with the same three numbers. | The same |
| `TestBandwidthsAreJudgedAgainstTheCapacities` | A violation has a more exact text. | The same |
| `TestNoTwoOwnersShareAClass`, `TestAPathTakesNoBackupThatWasLaidForAnotherOfItsClass`, `TestBranchesThatMeetAcrossTheEndOfAnEpochHalt`, `TestACheckpointWaitsForTheFirstCatchUpButNotForEver`, `TestAMemberThatMissedTheFirstBlockPassesAWitnessOn` | They follow moved fields and a new signature. | The same |
| `TestTheDemoPassesAndItsWriteIsJudged`, `TestADrillFollowsServicesThroughTheirBypasses`, `TestOutagesAreTimedByCause`, `TestBackupsAreFollowed`, `TestABundleProtectsItselfOnlyInTwoDucts`, `TestPlantedFaultsAreCaught`, `TestTheDeriversTablesAreJudgedAsTheProductFollowsThem`, `TestAHurricaneEndsWithNoServiceLeftOut`, two benchmarks, the case `status-depends-on-last-question` | "Bypass" became "backup path" or "failed over". | The same |
| `lab/sim/planted` | The patches follow the moved code. | The same faults, seeds and scenarios |
| `lab/ovs/storm` | It has `-lines`. | Without that flag it draws the same packets and judges them alike. With it, it sends no third tag, which is a known issue. |
| `known.Error` | Removed | Nothing called it. |
| `TestReferenceOfMetrics`, `TestReferenceOfSettings`, `TestReferenceOfAlerts`, `reference.Commands` | They write shorter pages. | They hold what is left to the code. The plan's settings are still held, under `init`. If the last alert of a severity went, its table would stay unnoticed. |

### The record check

| Rule | Change | Verdict |
|---|---|---|
| P35 P51, after a crash of all | Three survivors need not give at once a version that only a switch's receipt names. | **Looser, and rightly.** The guarantees at 0dd39ee7 already said so. The new P35 P45 wants that version once the switch is in reach. A receipt of a switch that is out of reach, or has restarted, is judged only after a quorum is back. |
| A link is down only for a cause | A new key, and then 10 s in which an end got no receipts, is a cause. | **Looser,** and narrow. A test of its own holds it to each condition. The manual now states this limit. |
| P129 and P132, a packet's exit and path | A refused put counts as possible if a recovery came before its answer. | **Looser,** only for writes that span a recovery |
| P109 P111, all that has a route is carried | A wait's condition became a rule. | The same with no bandwidths |
| Blame, statuses and the order of writes | Not judged before an upgrade is finalized | The same without `-from`, which is new |
| `rollback` and `reimage` | All must vote again before the image is put back. | Right: otherwise the image is not old. |
| Cables | They keep their frames' order. | An easier load, and a true one. Reordered frames on a link are no longer tried here. |
| A watch's update | It is timed before the wait for the record's lock. | The same limit, without the checker's own delay |
| `-plant` | Any of several records may catch a fault, and every rule must catch one. | Stricter |

## New tests, and chance

None was found to depend on real time, or on the order of a map or of goroutines. These were also repeated, on a loaded machine, with no failure:

| Tests | Runs |
|---|--:|
| The two properties of `vouch`, whose seeds are random | 300,000 cases |
| `TestARefusalDoesNotHideThePartsOfUnknownFate`, and `TestACheckRefusesJustWhatAnotherApplicationsServicesWould`, whose rows come in a map's order | 200 |
| The nine new scenes of `controller/paths` | 30 |
| `TestRepairsOnPaperAreLawful…`, the two new tests of `simulate`, `TestOnlyTheCheckpointOfAFetchedViewIsAwaited`, `TestARestartHidesNoOneWayFailure`, `TestAHomeThatTrailsByThreePromisesContestsNoKey`, `TestWhatIsInAServicesWayDoesNotDependOnThePast` | 20 |
| `TestSimulationsAndPreviewsNameTheServicesThatTheControllersStopForWantOfRoom` | 6 |
| `TestAHurricaneAmongFullLinksEndsWithNoneOverbooked` | 5 |

The forecast's test allows 6 of its 128 trials to differ, and 4 did in every run. So it is steady, but it passes with wrong forecasts that [nobody has traced](foretelling-overbooking.md).

These were only read: the tests of `latch`, of rates, of the mirror's causes and the console's bandwidth, `TestAPreviewFindsTheRouteThatEndsAtASilentSwitch`, `TestObstaclesOutlastACutThatPartsNoSwitches`, `TestAStopForLackOfRoomIsCountedAmongTheUnprovoked`,
`TestALinkMayLapseOnly…`, `TestAVoterThatIsAlwaysABlockBehindMakesBlocksFinal` and `TestALineKeepsTwoInnerTagsOnABridgeThatReadsTwo`. The record check was not run.

## Product code

The new code of `cli/change`, `state/room`, `cli/provision` and `query/census` was read, with `fabric.Obstacles`.

- **Fixed:** [the check of a file forgot displaced services](bugs/check-forgets-displaced-services.md). A third model has read that fix.
- A drain that cannot read the services' paths in 10 s places them afresh, and does not say so. Its forecast is then as rough as a plan's. The manual now tells of that.
- `booking` is a second account of how the controllers repair and shed, though the search is shared. Only the forecast's test holds the two together.

## The manual

Its pages were compared word by word with those of 0dd39ee7. `protocol.md` and `view.md` were read as they are now, and the generated pages only sampled. Most of what seemed lost was on another page.

| Page | Put back or put right |
|---|---|
| `limits.md` | A revoked switch can reach the hosts of a neighbour whose agent is dead. That had left the threat model for a page of design. |
| `network.md` | Name shared ducts, and format ports as text. A newcomer needs both while writing the files. |
| `lines.md`, `tenants.md` | How to adopt the ports, and where "displaced" is explained |
| `bridges.md` | A deleted port must be adopted again. |
| `pipeline.md` | No IP service takes a frame from `02:ca:12`. |
| `audit.md` | Why a packet leaves as a broadcast |
| `console.md` | A service may not take the route that is shown. |
| `failures.md` | The list has failures that lose nothing, if they leave no room. |
| `reference/recovery.md` | `draft` asks only the admin host's mirror unbidden. The newest trust file gives the operators. What to do when too many have entered an order. |

Repeats made room, and the manual stays under 45,000 words.
Left out on purpose: that the package exempts its units from `needrestart`, the 15 minutes by which a drafter's clock may be ahead, and the console's grey panels.
