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

**No bug: the last row cannot be blamed.** An honest home may sign a report that then commits by another home, and be paused for a minute before its batch leaves. A liar can send those bytes at that time.
Whatever blames one blames the other. `TestAReplayUnderATrueOldRootIsRefusedAndCountedAsDoubtful` holds it to that. It was long marked as a known issue, and so asked for a fix that would have blamed honest homes. A false root for a version over a second old is also only doubtful, as is a replay under an old root that already held the report.
A longer memory of roots would catch those, and the liar would then name an older one.

**A lie too long for a proof convicts nobody.** An entry's id is the hash of all of it, so a proof must hold it whole. Any report fits, so only junk escapes, and it is fined. A liar can do as well by
leaving its batch unsigned, so a larger limit would gain nothing.

**Tried.** Charging a doubtful change its whole length failed: two of them, which an honest home can send, used up the reserve for pings, and their sender was called silent. It is now half.
I did not count many doubts as an offence, as honest homes make them for as long as an overload lasts.

**Cost.** An honest home whose two changes are overtaken pays two thirds of a second's earnings, of two saved.

## Second reading

A second reader (a model) followed every way in which an entry is dropped. Four left no record at all, and are fixed.

| Entry | Why it was missed | Now |
|---|---|---|
| A true signature by a retired or revoked key | It passed the check of signatures, and was dropped only when the block was made. | An offence if the named view had retired the key. Doubtful if that view is not at hand. |
| A forgery for a place that has just been taken, behind an honest copy | Only the first report that the head had passed was verified. | All are, under a recent root. |
| A report of an unknown switch, or a false plan change, under a root from just before a change of plan | With the named view at hand and its plan another, the verdict was thrown away. | The report is an offence, and the change doubtful. |
| An unsigned replay under a root that the receiver had yet to reach | It waited for the root, gave no proof, and was forgotten. So was any flaw that came while another waited or was being proved. | Doubtful. |

The tests are in internal/replica/derive/unrecorded_test.go, and `TestAnUnsignedReplayUnderTheNextRootIsRecorded` in lab/sim. Each fails without the fix. The cost is a look at the plan for each report, and in the memo for each late copy. A copy that the memo has lost is verified again.

**The rest is no bug under the requirements.** A replay under a true old root is rejected and attributed. It is counted under its sender's name in `cairn_doubts_total`, listed among the offenders, and logged. The requirements ask for no alert or fine,
and the argument above holds: the bytes and their time are an honest home's.

Two things are still dropped with no record, because every honest home sends them daily. One is a true report under a root of the last second that did not yet hold it, which is a switch's hedge. The other is a plan change, rejoin or
proof that another has just overtaken. A report that is merely out of turn is neither forged nor replayed, and a batch that is never acked or named is never read.
