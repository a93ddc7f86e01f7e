# namesake-listed-convicted

**Found by** the tester of the operator's tools (a model), while trying to break the fix of [same-name-convicted](same-name-convicted.md).

**How it showed.** A convicted c2 was replaced by a new machine named c2. `status` and the metric were right. But `accusations` went on listing "c2 CONVICTED", and `verify` said
that c2 had lied, with nothing to tell the two apart. `--pardon c2` was certified, and changed neither.

**Cause.** Both commands name a member by its name alone, and do not say that it has been removed.

**Fix.** Both commands go by the member's number, and say "c2 (since removed)" of one that the newest known list lacks. Their JSON has `removed`.
`verify` knows only what its trust file does. It costs nothing.

**Test.** `TestALiarsNamesakeIsNotListedAsConvicted` in lab/runbook.

**No bug: the pardon of a controller that is not convicted.** I had meant to refuse it. But it ends a ban, and voids proofs that have yet to reach the log, as after one folder has run twice. The manual now says so.
