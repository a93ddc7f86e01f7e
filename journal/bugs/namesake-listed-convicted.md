# namesake-listed-convicted

**Found by** the tester of the operator's tools (a model), while trying to break the fix of [same-name-convicted](same-name-convicted.md).

**How it showed.** A convicted c2 was replaced by a new machine named c2. `status` and the metric were right. But `accusations` went on listing "c2 CONVICTED", and `verify` said
that c2 had lied, with nothing to tell the two apart. `--pardon c2` was certified, and changed neither.

**Cause.** Both commands name a member by its name alone, and do not say that it has been removed.

**Test.** `TestALiarsNamesakeIsNotListedAsConvicted` in lab/runbook.

**Fix** (the lead engineer, a model). Both commands go by the member's number, and say "c2 (since removed)" of one that the newest known list lacks. Their JSON has `removed`.
`verify` knows only what its trust file does. It costs nothing.

**Test.** `TestALiarsNamesakeIsNotListedAsConvicted` in lab/runbook.
