# stamp-escapes-conviction

**Superseded** in what it says of pardons, which are now [a new key](../pardon-by-new-key.md).

**Found by** the tester of liars (a model).

**How it showed.** A forger stamped its batches with a pardon that it never had, and a leader signed two cuts under two incarnations. Both were fined, and neither was convicted.

**Cause.** A proof convicted only if its stamp was exactly the accused's standing, and the signer chooses its stamp.

**Fix.** The stamp's one job in a proof is to keep a pardoned lie from convicting again. So a proof now convicts unless it may be older than the latest pardon (`Claim.Postdates`):

- a controller that has had no pardon is convicted whatever the stamp;
- after a pardon, both of two cuts or votes must bear the latest nonce ([one is not enough](pardoned-convicted-by-old-signature.md));
- a batch is also dated by the root that it names. If its stamp is false, the proof carries the plan's head under that root, with the nonce in it.

Two cuts convict whatever their incarnations. A leader that has opened a term can have a rejoin committed only in a later one, so no honest controller signs cuts of one term in two incarnations.
Two votes still need one incarnation, as a controller that lost its memory may well vote again.

Stored proofs are all still valid, and are recorded under the same nonce, so stored blocks give their roots.

**Tests.** `TestAFalseStampConvictsAllTheSameAndOnlyOnce` and `TestAPardonedBatchCannotBeDatedByALaterRoot` in `accuse`. Three rows of older tests had demanded the escape, and are gone.

**Cost.** A proof has one more field. An older `cairnctl verify` refuses a proof whose two messages differ in their stamps.

**What cannot be fixed.** A controller that has been pardoned can stamp either of two cuts or votes with a false nonce. I tried dating them by term and height. But a thief can sign two cuts for any future
height before the pardon, and each would convict the honest controller again when its time came. Only the nonce is unknown beforehand, and such messages need hold nothing that depends on it. They are still an offence, the leader is deposed,
and votes with a false stamp do not count.

**Second reading.** That holds. I (a model) checked that a vote counts only with the right nonce, and looked for a way round for cuts, whose stamps the voters do not check. They could refuse a cut with a false stamp. But the liar would sign the same two cuts and go unconvicted as before,
and an honest leader that had yet to apply its own pardon would be deposed. A cut's parent would date it, but a rival needs no true parent. One thing is wider than it says above: any controller can give a second vote another incarnation, which is neither proof nor offence. That vote does not count.
The requirements ask for the attribution of evidence, which cuts and votes are not.
