# A trial of recoveries and their followers

A model that had written none of the [new epochs](epochs.md) or the [desk's way](recovery-from-one-desk.md) tried them on the real programs, with seven controllers. Unless a row says otherwise, three switches reported, a mirror kept an archive,
and four Go readers (plain, linearizable, through the mirror, and a local copy) checked that no version went back or had two roots. None did. Each scenario ran once or twice.

## What held

| Tried | Result |
|---|---|
| Two losses of three controllers, each recovered from the desk | `history`, `diff` and `why` cross both gaps, and name none as missing. A watch ends with "start again". A version in the gap is refused at once. |
| A mirror and a switch that were away for two recoveries and a change of members | The switch came back, and the archive filled every gap. |
| After those: a wiped controller, a restart of all, a backup, the roll call, the metrics | All as before a recovery. The console shows 16 digits exactly. |
| Four survivors on copies of their disks from one moment | With the archive, or with the desk's receipts, `draft` refused. With neither it said "no saved update is lost, if at most 1...", and the epoch was fresh until the switches were let back; then all seven halted. An order from the archive with `--supersede` brought the lost change back. |
| A recovery from a backup that was older than a change of members | The switches' lineage halted it, in one run 3 s after its first block. They, the readers and the mirror crossed to the next order. |
| Two orders, drafted 1 s apart, both signed by force, and applied 0.2 and 0.3 s apart | Never both. In one run the later began, and the other's newcomers halted. In the other both applies failed, with all survivors sealed. |
| 30 services under policies on 48 simulated switches, with and without a loss; no Go readers | All 30 were delivered afterwards. A lost service's rules were removed, and a new one's were laid. |
| Data that eb3a524 had recovered with a loss, upgraded and recovered again | Followed by all, and the archive was whole. |
| The same from 8d4d74e | It opened and ran. Its second recovery met early-draft-is-void, and went through once that was mended. |

The loss of the largest site takes three commands on the desk: `draft`, `apply` and `status`. Besides those there are two signatures, and `keygen`, `join` and a start on each new machine.

## What did not

[drafts-share-a-start](bugs/drafts-share-a-start.md), [order-from-the-future](bugs/order-from-the-future.md), [early-draft-is-void](bugs/early-draft-is-void.md), [rival-history-called-a-lie](bugs/rival-history-called-a-lie.md) and
[superseded-archive-does-not-open](bugs/superseded-archive-does-not-open.md). All are fixed.

An archive that had crossed from a rival history [kept a gap for good](bugs/rival-history-leaves-gap.md), which was fixed later.

## The tests that had been replaced

| Planted | Caught by |
|---|---|
| An order is taken with no certificate | the client's tests of abandoned orders |
| Its certificate's votes are not checked | `TestNoReaderFollowsAnAbandonedOrderOnceAnotherHasBegun` |
| The operators' signatures are not checked | `TestNoOrderIsFollowedThatBreaksItsForm` |
| A change of members is taken that no block names | a new lie in `TestTwoLiarsChangeNoAnswer`. The old forged change was only malformed, before the redesign too. |
| The archive serves a given-up version, or searches it | the archive's test of an earlier release's recoveries; four of the mirror's |
| An order is sent before its first block | not by the runbook's test, since the client refuses it anyway. `TestAnOrderIsPassedOnAndTakenOnlyWithACertificateOfItsEpoch` asserts it. |

`TestRecoverFromTheLossOfASite` again checks the version's number, and now also the last kept one.

## Size

| Lines, without tests | 4f6cd8d | 7027cfed |
|---|--:|--:|
| Following changes of members: the files in [epochs](epochs.md#size) | 1,700 | 1,409 |
| Drafting, signing, sealing and applying by hand | 1,247 | 1,392 |
| New: the desk's steps, receipts, archives as evidence, and testimonies | 0 | 1,322 |
| In all | 2,947 | 4,123 |

So the code for recoveries has grown by two fifths. `deadcode` finds nothing in it that the programs do not reach.

## Not tried

A large view, so `draft` is untimed at scale; it now reads each survivor's folder twice. Liars during a recovery. Real bridges. A wrong clock on real programs: only the tests have one.
