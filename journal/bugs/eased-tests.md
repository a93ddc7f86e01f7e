# Limits that had moved after failures

**Found by.** A reader of the tests' history (a model).

**Cause.** Each had been eased to make a failure go away, and nobody had shown that the test still caught its bug. I planted the bugs with `go test -overlay`, and tried the old limits.

| Test | What I found | Now |
|---|---|---|
| The seed for a late answer to an earlier process | It passed with the bug planted. | `TestARestartedControllerNumbersItsRequestsAfresh` fails with it. |
| The seed for a recovery from an earlier anchor | It passed with the bug planted, as did the recovery tests that I ran beside it. | `TestASurvivorMayStandAtTheAnchorOfAnEarlierEpoch` fails with it. |
| The two seeds for a crowded tree | The code that made room in the tree is gone, so there is nothing to plant. | `TestRunawayLeaderCannotStallLaterTerms` plays the attack. The seeds stay. |
| The seeds with equal batches | They fail with the map's order put back. | Unchanged. |
| `TestAStolenKeyCannotClogHonestLanes` | With the surge's share of a lane always on, it fails at its default rate: 271 ms against a limit of 200, and 42 without the bug. It fails at 2,000 and 5,000 a second too. | Unchanged. I had expected to raise its rate. |
| `attribution` passes over a forger with a second lie | A drill's record cannot tell the batches apart, so no test judged such a liar. | `TestNoSecondLieSheltersAForger` demands a conviction beside each of the simulator's 27 lies. |
| The mirror's listing, repeated until the tags agree | It could not see a tag that flaps. | It also reads 20 times from a mirror with no quorum, where each tag must be stale at once. A planted flap fails that. |
| The export's second try | It hid a failed read. | The export is still tried again, so that it can be checked, but the drill then calls promise 4 broken. |
| `settle`, 384 rounds | With 128 the unchanged product fails: a spare rule goes only when its colour comes round. With the sweep taken out, tests fail on rules left over. I did not manage to plant rules that never rest. | Unchanged. |
| `staleness` excuses a controller for 2.5 s after a heal | A client takes 1 s to ping a silent connection and 2 s to give it up, so the product does not allow less. With 20 s, `TestAStaleAnswerMayLagControllersJustOutOfACut` fails. I planted no bug in the client. | Unchanged. |
| The longer wait for `replay` after a pardon | The old wait still fails. A replay that had waited in the slow lane is fined once the pardon lets it out, so its sender's lane is shut for up to a second more. | Unchanged. It delays only the liar's own lane. |

**Cost.** About a second of tests.
