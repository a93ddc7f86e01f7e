# A second reading of the speed work

By a second model that wrote none of it. It read the changes to tests, cases, oracles and judges since 3de508a9, and tested the protocol's changes on its own.

**The lesson.** The edits that the authors listed were nearly all sound. Most of the strictness was lost in tests that nobody had edited: the product moved, so that a test no longer reached the code that it was for, and went on passing.
Three things found those: playing the planted bugs, listing the names of tests that are gone, and forcing on a branch that only large networks take.

## Weaker, and not listed

| Test | What was lost | Now |
|---|---|---|
| The simulator's checkpoints, in every schedule and in `TestEvictionThatOnlyTheLiarsSeeCertifiedLosesNothing` | None met a catch-up any more, and a planted bug survived all scenarios. | [Restored](bugs/simulated-checkpoints-skipped.md). |
| The fault tests of the reporter and of delivery | Their switches have numbers under 1,024, and all others had new rules for retries. With those forced on, eleven tests broke their limits. In one, two liars held a receipt for 592 ms. | Its author narrowed the rules, and [one known issue](bugs/large-network-searches-late.md) is left. **Still weaker:** only the four tests of `thrift_test.go` run a national network's rules. Of eight that I forced again, seven pass. With two homes feigning overload and the third down, a change takes 5.9 s, and the limit is 5. |
| `TestCrashesCostAReadLittleMoreThanTheWayToASpare` | It was deleted, as a new test took its file's name. | Restored unchanged, and passes. |
| The planted bug "a receipt whose votes are left unchecked" | Its text no longer applied. | It applies again. |
| `TestLeadersThatAreHeardButHearNothingGiveWay` | Receipts come sooner, and its limit of 210 ms stayed. With a planted wait for a dead successor it took 211 ms, and now takes 175, or 163 without. | **Still weaker.** Another scenario catches that bug. Every limit on a simulated report's wait has gained such slack, and I tightened none. |
| No schedule ran a head start | The old-disk rule was tested without the code that now gathers its answers. | Even seeds from 40,000,000 on run it. |

## Weaker, and listed

| Test | Verdict |
|---|---|
| The deriver's property test, after [a late shut](bugs/late-shut-overtakes-repair.md) | It was eased because a seed failed, and stopped judging every decision that overlapped a shut: 2,202 of 261,427 checks in 300 seeds, which all pass without the excuse. It now excuses one decision in a history, and its author has added a test that is expected to fail. **Weaker by that one.** |
| `mayBeStopped`, for a pair of lines | **Weaker** than when it was written, earlier in the same work. It concerns only lines, which are new. |
| The tests of `process/alarm` | They went with it, and `process/bell` had none. It now has both. |
| `TestEveryInputGetsATurnAndTurnsNeverOverlap` | It catches turns that overlap, but passed with a loop that loses a wake during a turn. `TestInputThatComesDuringATurnGetsAnother` catches that. I did not try the old test with that fault. |
| `TestAVersionThatOneControllerHoldsIsShownStaleAndNotReceipted` | **The promise itself is weaker**, on purpose, and the manual says so. Its two successors are as strict for the new one. The oracle is stricter: it catches a version that is backed by four disks. |
| `TestAHomesWordSparesOnlyItselfARetry`, `TestDearRoundsAreSpared...`, `TestLateWritesNarrowTheWindow...`, the thrifty switch's 18 messages | Each follows a design that was changed on purpose, and is as exact as before. But the limits have moved: more copies, fewer rounds, and 350 ms for a slow carrier of writes. |
| `filter-stops-seeing-fragments-ports` | The same verdict and more. Its check of the set-up is weaker, as it must be: allowed fragments are dropped too while the agent is away. Read, not played. |

## As strict

- **The tuning that was chosen to suit a seed.** `TestLateReportsDoNotFeedAnOverload` is unchanged. With no crash, on seeds 1 to 30, it fails 5 times at 3de508a9, and never at 31858ffb.
- Each known bug that became an assertion keeps its trigger and its limit. `TestAVoteGetsPastOneStalledConnection` now holds only where UDP passes.
- The tests of jobs catch a planted thread too many. `TestANewTermMovesNoData...` waits a round trip first, and a new test has the case that it left.
- `spec/restart.pml` only gains behaviours. The checker's and the judge's changes are for speed, lines, bandwidth and the new streams. The other edits follow new arguments or add checks.
- No test cuts controllers off by TCP alone while votes go on by UDP. I searched the wrappers of the network and the cases' filters.
- Of 80 planted bugs, 78 were caught at 31858ffb. The other two are above.

## The promises

One wrong answer was found: [an agent could contest its own key](bugs/long-promise-contests-own-key.md) under a long promise. It is fixed, but for a narrow remainder.

| Change | How it was tested | Found |
|---|---|---|
| Receipts at the certificate | The runs below. A new scenario recovers from three survivors, none of which has the certificate. It fails if locks are left out. | nothing |
| Votes by UDP | Read for order, replay, nonces and memory. The record check loses, delays and repeats up to a fifth of the datagrams, and cuts one way. The parser has a fuzz target. | Nothing. Anybody can send 49,000 junk datagrams a second, which stays under the limit and wakes the loop. That was not measured. |
| The loop | Read for lost wakes and for its end. The record check fills and trips disks. | nothing |
| The head start | The simulator now runs it, for empty disks too. | nothing |
| Sampling the certificates of held blocks | A header that the trail holds shows no fork, and a controller without a quorum asks as before. `TestAfterAChangeOfLeaderOnlyTheWitnessOfAForkIsAsked` catches both ways to get that wrong. An old disk that has passed its probe has fewer chances to be shown a lost vote. | nothing |
| The amnesty, proofs in lanes, the receipts' cache, streams for all switches, the census, the deriver's pace, quiet | Read, and in the runs below. | nothing |

| Run | Result |
|---|---|
| The simulator, from seeds 910,000,000 and 50,000,000, the second with head starts | 2,016 and 2,847 schedules, and none failed |
| The same from 60,000,001, with every switch thrifty, and from 70,000,000, with the head start of empty disks | 1,000 and 2,306, and none failed |
| The record check, seeds 6201, 6202 and 6204 | 56 episodes of crashes, power cuts, lies, old and failing disks, thefts and recoveries. No rule broke. |
| The record check again at 3d0c8afb, seed 6205 | Seven episodes, with a power cut of all, two liars, an old disk, a recovery and a theft. No rule broke. |
| Eleven cases about receipts, old disks and removed quorums | all right |

The record check had 24 switches and 60 updates a second, on two shared cores. So it says nothing of the brief's rate, of latency or of real packets.

## Not checked

- Tests on real bridges were read and not played. The models were read and not run.
- The seeds of `lab/sim/found_test.go` still pass, but any change of timing gives them other schedules. I did not put their bugs back.
- The planted bugs were not played again after the last fixes, but for the one about an epoch's last blocks.
- No fault was planted in the simulator's head start. A stuck disk was tried only by the loop's own test.
- Edits to tests after e1877c0e.
- Lines, ping, bandwidth, history and previews as features, and the rolling upgrade.
