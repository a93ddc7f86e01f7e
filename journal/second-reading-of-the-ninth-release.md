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
