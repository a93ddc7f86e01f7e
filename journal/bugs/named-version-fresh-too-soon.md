# named-version-fresh-too-soon

**Found by** the tester who fixed [unbacked-read-fresh](unbacked-read-fresh.md) (a model), by reading.

**How it showed.** `At(v)` was tagged fresh for any v past the poll's version, though only a liar or a stale controller had it. The test showed the same for `AtLeast(v)`.

**Cause.** `choose` put the named version in place of the poll's, and kept the poll's tag. The client noted which versions it doubted, so each way to a version that forgot to doubt it passed for fresh. A stale copy or watch was a third such way.

**Fix.** The client notes which versions it knows to be saved, and doubts all others. Every read ends with [the one test of "saved"](../one-test-of-saved.md). One of a version past the poll's waits up to half a second for that, and is otherwise stale.

**Test.** `TestANamedVersionIsFreshOnlyOnceItIsSaved` in client.
