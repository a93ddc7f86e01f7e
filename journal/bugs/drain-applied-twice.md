# A drain landed again after its undrain

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** A drain committed while its command was paused. A colleague ended it, and the command signed it again.

**Cause.** That of [undrain-applied-twice](undrain-applied-twice.md): an unknown outcome was taken for a lost race.

**Fix.** The same. A change is drafted again only when a certified version shows that another took its turn, or when it was never sent.

**Test.** `TestAnOnCallChangeThatMayHaveCommittedIsNotDraftedAgain`, in internal/cli/change, has both orders, with the old versions readable and gone.

**Cost.** A command that is paused for longer than the controllers keep versions exits with 1, although its drain did commit.
