# pardoned-escapes-conviction

**Found by** the fixer of [stamp-escapes-conviction](stamp-escapes-conviction.md) (a model), who wrote that it could not be fixed.

**How it showed.** A controller that had once been pardoned signed two cuts or votes, and gave one a false nonce. It was fined and deposed, and never convicted.

**Cause.** The key outlived the pardon, so only a nonce that the liar chose could date a lie.

**Fix.** [A pardon is a new key](../pardon-by-new-key.md), and no stamp is read for a nonce any more.

**Tests.** `TestAFalseStampConvictsAllTheSame` and `TestALieInAnEarlierReleasesFormConvictsNobodyAgain` in `accuse`, and `TestAPardonedForgerVotesUnderItsNextKey` in lab/runbook.
