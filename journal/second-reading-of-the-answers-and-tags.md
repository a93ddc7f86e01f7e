# A second reading of the fixes of answers and tags

The reader is a model that wrote none of these changes. It read every change to an existing test, case, checker, model or CI file from 35b81342 to a7ca39fe.
It planted no bug, played no case, and ran only the three tests that it mended. Three tests of the core have [another reader](second-reading-of-the-ninth-release.md#three-tests-that-changed-with-the-cores-fixes).
A star marks a change that its author had not listed for a second reader.

## Weaker

| Test or rule | Was the old one wrong? | Verdict |
|---|---|---|
| `TestSimulationsAndPreviewsName…`: 128 small trials became 48, and 16 large ones.* | No. It allowed two known wrong answers, and the new one allows none. | **Mended:** it plays 128 small trials again, for about 15 s more. The networks differ, so seeds 41 and 125 are not the old failures. |
| The same test's new kinds of trial | It had neither. | Of a pair, either half may stop, and a half that is named may carry. Large trials run only at the rehearsal's own pace, and so compare the controllers' code with itself. At an uneven pace they show [an open bug](bugs/large-shortage-depends-on-timing.md). |
| `TestSimulateADrainAndAPreviewGoBy…` no longer asked that a refused raise be named.* | Only in its made-up statuses | **Mended.** Its tables now come from the rehearsal that it tests, but the expected names are written out. |
| `TestAMovingCensusAnswersAsANewOne` took `unknown` for any stopped service. | Yes, since silence is not `down`. | **Mended:** `unknown` needs a reason that leaves doubt. |
| `lab/queue`: 100 ms that the host takes from a core in a second is a stall. | Not shown. It could not see time that is taken in small pieces. | **Looser,** and left. More late cases are played again, and each must still be in time in three plays of three. |
| `traffic/many-meters-stall-restart` is served before other jobs.* | In part, since a busy machine could fail it. Its author measured 1.5 s of the 6 s on free cores, and 3 to 5 s under a load of 400. | **Easier,** and left. Its limits are the same, but CI no longer plays the restart on contended cores. Lateness there exits as the bug. |
| `lab/ovs/sold`: a probe may arrive with no round trip. | Yes, since an answer can be lost on its way back. | **Looser** in that. The waits still want a round trip, though one of two will do. The black hole must now give no unknown probe. |
| `TestVerifyingAllocatesNothingForEachSignature` is not built with the race detector. | Yes. The detector empties pools at random. | The same body and limit in the plain job |
| `TestRepairsOnPaperAreLawful…` is gone. | No, but the code that it tested is gone. | The controllers' code took that place, and `TestPlacementIsTheSame…` holds it to the capacities. The forecast's test plays one failure of each network, where this played all. |

## As strict, or stricter

| Test or rule | Was the old one wrong? | Verdict |
|---|---|---|
| The record check wants in force just what delivers at its full bandwidth. | Yes. It refused a right status. | As strict. It now also catches a refused raise that is called in force. P109 still wants the full rate where there is room. |
| `powercut/recover` waits for the survivors. | Yes. It raced their start. | As strict |
| The record check's excuses before finalizing are gone. | They were for an older release. | Stricter. The agents are no longer restarted after finalizing.* |
| Five lines in `.ci/excused` | They are for new tests. | `ovs/kernel/layout` runs the tests of four. `hunt/status` runs the fifth's, and fails nothing. |
| `consent_test.go`: unwiring an avoided link is no longer a harm. | Yes, under rules 5 | As strict, with a moved cable. `use/old-draft-stops-service-unseen` has the older rules. |
| `TestColumnsThatAreNotReadAreNamed`, `TestAnExchangeTooLongForOneWriteIsRefused` | The first took a column of speeds. | Stricter |
| `TestABackupInUseNeedsAsMuchWitnessAsAPath`, two histories' texts | Yes, in `down` for silence | As strict. The texts are exact. |
| `tellsKindsOfTagsApart`, `TestOpeningABundleAtOneEnd…` | They were expected to fail. | Stricter. The first writes its own marking rule, and the agent's has another test. A bridge that reads two tags is still a known bug. |
| The paths' oracle has no excuse for two backups. | Yes | Stricter. The excuse stays where the last release decides. |
| `takesOnlyItsClassesBackups` has another class. | Its number has a new meaning. | As strict, and a new trial has the old number. |
| `lab/check` knows seeds, lost names, renamed rights and the single backup. | It lacked the new rules. | As strict, but the fixes' authors wrote these parts, so a mistake may be on both sides. |
| `lab/check/delivery`: `off_route`, needless breaks,* recovery,* and a calm of 40 s where bandwidth is sold* | It excused every sold detour. | Stricter. The longer calm lets the judge see an overbooking of 35 s, but gives the services 25 s more to settle. |
| `lab/sim`: five planted bugs have new seeds, and the oracle knows an alias. | The schedules have moved. | The same faults, and one more. Both incarnations are held to one set of promises. |
| `ovs/upgrade-outgrows-flow-limit`, `answers/going-back-blinds-audit` | They are new. | Read only as they stand. No exit takes a warning for right, and the second follows the manual's four commands. |
| `spec/` | No | It gains two cases, and loses none. |
| The holds, meters, widths, `echoing`, the notary, and `silent_test.go`, which moved | No | The same or stricter. The rest follow new signatures. |

The tester's case of [`undrain --duct` during the upgrade](bugs/upgrade-refuses-ducts-undrain.md) was not kept, so no case shows that refusal.
