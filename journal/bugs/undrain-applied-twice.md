# An undrain was applied twice

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** An undrain committed, and its command was paused before it saw that. A colleague drained the link again. The command woke, signed a second undrain, and both printed "certified".

**Cause.** The head shows only the newest change. After two changes `Apply` could not tell whether its own was one of them, and its error for that wrapped `plan.ErrSpent`, which means "never will commit". `CommitOnCall` drafts again on `ErrSpent`.

**Fix.** `ErrSpent` is now given only when it is known. `attempt.fate` bisects the versions since the change's turn was last seen open, for the one just after that turn. If those are gone it gives `ErrHidden`, and nothing is drafted again.

Two relatives went with it. An undrain that really had been overtaken, by a new drain of the same link, was redrafted to end that drain; now a second draft may end only what the first would have. And the draft started from a fresh plan, which may be half a second old, so an undrain just after a drain could find nothing to end; it now reads linearizably.

**Test.** `TestAnOnCallChangeThatMayHaveCommittedIsNotDraftedAgain` and `TestAnOvertakenUndrainEndsOnlyTheDrainThatItSaw`, in internal/cli/change.

**Cost.** A linearizable read for each draft, and a few reads of old heads when changes cross.

**Tried and weighed.** Just reporting "cannot tell" would have been safe, but would fail scripts that drain many links at once. Looking for the effect in the plan cannot tell a drain that never committed from one that was undone. With the search, 16 commands at once on seven real controllers all got a definite answer, in three rounds of drains and three of undrains.
