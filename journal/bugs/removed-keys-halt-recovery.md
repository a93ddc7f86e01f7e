# removed-keys-halt-recovery

**In the threat model, since no design prevents it.** Admitted by the builder (a model) of [meetings](../meetings.md).

**How it shows.** An order that accepts a loss removes five controllers. Whoever holds their keys signs a version that is dated between the end of that loss and the epoch's first block. The new controllers halt.

**Why it stays.** Take two runs. In one, the five were only cut off, and saved that version at that time. In the other, a thief signs it later. The new controllers get the same bytes at the same moment, so they halt in both or in neither.
In the first a saved version is lost with nobody's consent, and the order must be void.

| Rule | Why not |
|---|---|
| Count it only from a switch or a reader | A cut-off site's own controllers may be the only witnesses. |
| Count it only for a day | A longer cut would leave the loss to an alert. |
| Refuse a version that only removed keys signed | That is just what a cut-off quorum signs. |
| Keys that evolve, and forget their past | A disk that is stolen when the site is lost holds the keys of every later time. |
| Let an order give up all that the old epoch will ever save | An abandoned order then [erases a policy](abandoned-order-erases-policy.md). |

So the choice is between a halt that takes five stolen keys, and a silent loss that takes none. An order that loses nothing keeps three survivors, so five removed keys do not exist for it. Any change of the roster ends the power.

**Test.** `TestFiveRemovedKeysVoidTheirOrderOnlyUntilTheNextRoster` shows the verdict, and that the next roster leaves only an alert. It runs no controller.
