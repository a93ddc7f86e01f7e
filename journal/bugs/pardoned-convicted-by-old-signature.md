# pardoned-convicted-by-old-signature

**Superseded** in what it says of pardons, which are now [a new key](../pardon-by-new-key.md).

**Found by** the tester of the fixes to recoveries and convictions (a model), on seeing that the fix of [stamp-escapes-conviction](stamp-escapes-conviction.md) had taken
the row "pardon" out of two tests. It was never released.

**How it showed.** A stand-in for c7 held c3's key only until c3 was pardoned, and signed a commit vote for each of 6,600 later terms and heights. After the pardon it paired
one with honest c3's own vote. Six real controllers committed the proof, and c3 was convicted. 8d4d74e refuses the same proof.

**Cause.** A pair of votes or cuts counted as newer than the pardon if one of the two bore its nonce. The honest controller supplies that one.

**Fix.** A pair is dated only by a nonce that both bear (`shared` in `internal/state/accuse`). A controller that was never pardoned is still convicted whatever its stamps.

**Cost.** A pardoned liar escapes conviction by one false stamp, where it took two. That gains it nothing, as it chooses both.

**Test.** `TestWhatWasSignedBeforeAPardonConvictsNobodyAfterIt`. Two rows of `TestAFalseStampConvictsAllTheSameAndOnlyOnce` had demanded the bug, and now stamp both messages truly.
