# A second reading of the tests that the fixes changed

The lead, a model who wrote none of these changes, read every line that they took out of a test or a case since 17bc9f12. It planted no bug. [Another model](second-reading-of-the-gate.md) read the lead's own.

| Test or case | Change | Verdict |
|---|---|---|
| `traffic/move-destroys-containers-port` | A refusal is right, if the dry run and the forced move both refuse, no bridge is made, and the service still carries. | As strict. The harm still fails it. |
| `lab/sim/lastversion_test.go` | Three tests of early receipts give way to the two that those had replaced. | Stricter. They demanded the bug. |
| `TestARecoveryFromThreeKeepsAReportWhoseCertificateIsOnNoDisk` | The test hands the switch its receipt. | As strict. No honest home gives one now, and what the recovery must keep is the same. |
| `TestBlocksAreFetchedWhileTheFolderOpensThoughTwoPeersLie` | Other peers lie. | As strict: they are the first that are asked, as before. |
| `TestAVoterThatIsAlwaysABlockBehindMakesBlocksFinal`, `TestALineCarriesACustomersTagOnTheKernelsDatapath` | No longer expected to fail. | Stricter. |
| `TestALongStormLeavesNoServiceOnABackupAndMovesNoOther` | Split in two. It demanded that a dearer path stay put under load, which was the bug. | **Covers less in one point:** services must leave their backups under a normal day's load, and the successor for a storm counts only the moves. |
| `TestARepairOverbooksSoonerThanDropAndThatIsUndone` | The stopped service names the first full link of its path. | As strict, and what the manual says. |
| `TestApplySavesNothingOfALongFile…`, and the other tests of `provision` | The refusal has the controllers' words. Each run's dry run must agree with it. | Stricter. |
| `TestADrainWaitsUntilNoServiceCrossesIt` | It ends a link's drain by the link. | As strict. |
| `TestBlocksWithNoRoomAreAGapAndNoFailure` | Its successors demand no gap, or a count. | Stricter. It demanded the bug. |
| The filters of `lab/ovs/trial` | They pass a second tag by name. | As strict for what they carry. They had relied on the leak, whose drop has a test of its own. An operator's filter needs the same rule: the changelog says so. |
| The judge of `lab/ovs/trial` | A frame of an earlier step is judged again. | Stricter, though it accepts any way of the trial before too. |
| The judge of `lab/ovs/storm` | A priority tag counts as none. Odd seeds have lines. | Follows the fix. **Those seeds send at most two tags,** where they sent three. |
| `TestNoHoldMakesWayForAnother`, `TestTheConsoleOfAMirrorWithNoVersion` | A mirror has no readers without a key, and a mirror with no version knows no key, so it serves no page. | Follows the fix. The lines that went tested a mode that is gone. |
| The helper of `vfs`'s tests | It reads the file first, since only bytes that were seen are compared. | As strict for what a controller uses. A seeded test of 60 histories is new. |
| `TestSimulationsAndPreviewsName…` | Only two named seeds may be wrong, where any six were. | Stricter. |
| The excuse for a late shut, in `paths` | The lost packet must have met the shut link. | Stricter. |

## The lead's change of the counters' test

Another model read f74ffe39, which has `TestAgentsCountEachServicesPacketsAcrossARepair` wait until the bridges rest, and **did not accept it as it stood**. It is less strict: it no longer sends frames just after a change.
The open case that it cited has another cause, so it hid a loss that nothing listed. The reader asked for three things:

1. A case that sends during changes, with no link lost. That is [sweep-loses-counts](bugs/sweep-loses-counts.md).
2. A longer rest, which also watches the filter's flows. Done.
3. A count of both releases' sweeps, since the loss may have become more frequent. Not done.

## The lead's change of the policers' rule

`record/lines` broke P232: a service of 100M was given new ends and 1G, for which there was no room, and carried there with 100M. The rule knew only the rates of puts with the same start.
It now also takes a lower rate that the same service had before, unless the service was removed between. Another model found **the check wrong and the product right**, since rules 5 keep a granted rate through a rewrite. It found the new rule looser than the promise in three points:

1. Any earlier lower rate passes, not just the last that was granted. Not mended: the record does not show when the view learnt of a policer.
2. Writes within one version were not ordered. Mended.
3. No planted fault reached the new part. One does now, with another service's rate.

## Three tests that changed with the core's fixes

The reader is a model that wrote none of these changes. It played the case once on each release, and planted four bugs.

**`saved/cut-off-removed-quorum-saves`: the old case was wrong, and its successor is less strict in one point, as it must be.** Both [proofs](bugs/cut-off-removed-quorum-saves.md) hold.
The six cannot tell the cut from a dead c7, and no witness reached the new cluster, so the old case could be passed only by breaking promise 4 or by an alert with no evidence.
The successor supplies a witness, and waits up to 20 s for the count. It keeps the three controllers, and also demands the `LOST` line with the change's name. 17bc9f12 fails it, and the present programs pass.
It does not show the bug of its name fixed: the receipt is given, and the stolen key works. The manual's promise of the alert gained a condition, and the loss is listed as a limit.

**`TestAHomeThatTrailsByThreePromisesContestsNoKey`: the old test was right about the old home, and wrong as a test of the fix.** It played a home that states no lag, so no change to the home could turn it.
With `TestAProofSaysHowOldItMayBe` the successor is as strict for homes of this release. An agent that ignores the lag fails the first, and a trailing home that states one promise fails the second. Only the number 1,500 joins the two.
The old input still contests the key, and a home of 17bc9f12 still sends it. So the bug lasts until the homes are upgraded, and no test shows that now.
The home's test also lowers what a fresh home states under a promise of 10 s, from 30 s to 10 s. That follows from the definition of freshness.

**`TestDatagramsToDeadNeighboursLeaveRoomForALiveOnes`: the old test was wrong in its one socket, and its successor is narrower in one point.** The switches' port has eight sockets or more, and the new test sends to dead neighbours through each of its two.
It fails with no spare socket, and with a spare that takes every datagram. But the old test did not need the live end to have spoken, and the new one does. That is as strict for receipts, which the bug is named for, if they follow their report within a second.
A later receipt, or a decision for a quiet switch, can still be lost, and no test shows it. The test's end speaks an hour in the future, so nothing tests the length of that second.
