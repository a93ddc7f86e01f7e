# same-name-convicted

**Found by** the tester of the operator's tools (a model).

**How it showed.** A convicted c2 was replaced by a new machine named c2. It voted, but `status` went on calling it convicted, and gave a margin of one too few.

**Cause.** `health.Sum` matched accusations to members by name. The client's `Controller` had no number to match by.

**Fix.** It has one now, and `status`, the console and the guard of `plan apply` match by it. The metric already did.

**Test.** `TestANewcomerDoesNotInheritAConvictionWithAName`. The fix costs nothing.
