# Routes with AtLeast come at a twentieth of the rate

**Found by** a model tester of the fixes, at c1e9e844, by reading b77b62a7. The case is in `admitted`.

**How it showed.** 200 goroutines shared a `Client`, and asked for routes with `AtLeast(2)`, as a program that reads its own writes would. In 3 s they got 5,619 and 7,610 answers in two runs.
The same runs got 123,261 and 168,787 without the option, which is the control. A client built from the commit before b77b62a7 got 129,903 with it, and 115,287 without. The machine was busy, so only the ratios count.

**Promise.** "Share one `Client` among all goroutines, so that it can batch their questions."

**Class.** promise.

**Cause.** `special` (client/read.go) is now true for any `AtLeast`, so each question makes requests of its own. Before, only one above the client's floor did.
Such a question could go with the others, and be asked again alone if its answer is too old or the lineage skips its version.

**Fix.** Such a read takes the short cuts again, and `Client.reaches` checks what they give. If that is too old, or follows a gap, the read is made alone.

**Test.** `lab/cases/admitted/at-least-is-never-batched`.

**Test.** `lab/cases/admitted/at-least-is-never-batched`.
