# history-of-cut-off-mirror-untagged

**Found by** the tester of the clients (a model).

**How it showed.** From a mirror that was cut off, `diff` said "differences: 0" and `history` lacked a new policy, with no word of stale.

**Cause.** Their responses had no tag.

**Fix.** Both carry the tag that every other plain answer has, from the same function. `client.Diff` and `client.History` pass it on, and the commands
print it first. Reading the search showed a second hole: versions between the archive's end and a leap that had just happened were not listed as
missing. It now counts from the version that the mirror has reached.

**Test.** `TestThePastSaysWhereItEnds` in internal/mirror. The second hole has no test of its own.

**Cost.** The text of `diff` and `history` has a new first line.
