# forgery-not-attributed

**Found by** the reader of the promises (a model), from the documents. The engineer of the replica (a model) added false plan changes.

**How it showed.** In the simulator one controller sent signed batches, each with one bad entry, and a witness's records were counted.

| Entry | Root that the batch names | Before | Now |
|---|---|---|---|
| A replay | false, for a recent version | doubtful | an offence |
| A replay | of a version that does not exist | nothing within 500 ms, then doubtful | an offence |
| A false proof against a pardoned controller | old | doubtful | an offence |
| A plan change with a false signature | old | doubtful, and twelve cost nothing | doubtful, and paid for until the sender is shunned |
| 120 KiB of junk | old | an offence, with no conviction | the same |
| A replay | true, and from before the report committed | doubtful, counted under `other` | doubtful, counted under its sender's name |

**Cause.** All that could not be judged under a view of the last second was taken for lateness. But lateness explains only a true root.

**Fix.** A false signature is a lie under any root, for proofs and rejoins as for reports. A root is false if its version has another, or if the controller has since
confirmed with a quorum that it lacks nothing, and still lacks that version. Both hold only within an epoch, as a recovery gives versions new roots. Doubtful entries that had to be verified are charged with no fine,
and `cairn_doubts_total` counts all doubts by sender.

**Tests.** lab/sim/attribution_test.go, and `TestWhatMayOnlyBeLateIsCountedAgainstItsSenderAndIsNoOffence` in internal/controller. The first four rows fail without the fix.

**Open: the last row cannot be blamed.** An honest home may sign a report that then commits by another home, and be paused for a minute before its batch leaves. A liar can send those bytes at that time.
Whatever blames one blames the other. `TestAReplayUnderATrueOldRootIsAnOffence` is expected to fail. A false root for a version over a second old is also only doubtful, as is a replay under an old root that already held the report.
A longer memory of roots would catch those, and the liar would then name an older one.

**A lie too long for a proof convicts nobody.** An entry's id is the hash of all of it, so a proof must hold it whole. Any report fits, so only junk escapes, and it is fined. A liar can do as well by
leaving its batch unsigned, so a larger limit would gain nothing.

**Tried.** Charging a doubtful change its whole length failed: two of them, which an honest home can send, used up the reserve for pings, and their sender was called silent. It is now half.
I did not count many doubts as an offence, as honest homes make them for as long as an overload lasts.

**Cost.** An honest home whose two changes are overtaken pays two thirds of a second's earnings, of two saved.
