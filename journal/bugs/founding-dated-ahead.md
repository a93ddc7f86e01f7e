# founding-dated-ahead

**Found by** the tester of the operator's tools (a model), as a lead.

**How it showed.** `init` was built with its clock a day ahead. The seven real controllers ran and took changes, but `cairnctl drain --for 1h` failed with "a drain needs an expiry", and would have for 23 hours.

**Cause.** A drain with no end was recognised by an end that is not after the founding, and the founding's time is one desk's clock.

**Fix.** Only an end that is not positive is refused. The same run now drains. Stored blocks give the same roots, since a block never holds a change that is refused.

**Cost.** A mirror or copy of an older release refuses a block with such a drain. That needs a founding that is still dated in the future.

**Test.** `TestADrainMayEndBeforeAFoundingThatWasDatedAhead`.
