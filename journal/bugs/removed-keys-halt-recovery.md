# removed-keys-halt-recovery

**Open.** Admitted by the builder (a model) of [meetings](../meetings.md).

**How it shows.** An order that accepts a loss removes five controllers. Whoever holds their keys signs a version that is dated between the end of that loss and the epoch's first block. The new controllers halt.

**Why it stays.** Take two runs. In one, the five were only cut off, and saved that version at that time. In the other, a thief signs it later. The new controllers get the same bytes at the same moment, so they halt in both or in neither.
In the first a saved version is lost with nobody's consent, and the order must be void.

| Rule | Why not |
|---|---|
| Count it only from a switch or a reader | A cut-off site's own controllers may be the only witnesses. |
| Count it only for a day | A longer cut would leave the loss to an alert. |
| Refuse a version that only removed keys signed | That is just what a cut-off quorum signs. |

An order that loses nothing keeps three survivors, so five removed keys do not exist for it. Any change of the roster ends the power.

**Test.** `TestFiveRemovedKeysCannotVoidTheOrderThatRemovedThem` is expected to fail. It shows the verdict, and runs no controller.
