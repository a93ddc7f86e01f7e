# sole-holder-throttled

**Found by** the model that fixed [honest-holder-banned](honest-holder-banned.md).

**How it showed.** By arithmetic. Among 16 controllers, five liars can give their full lanes to one honest peer. It must pass on 22,480 messages a second, and a connection takes 20,000.

**Cause.** A connection's allowance does not grow with f.

**Open.** Scaling it with f would also let each of the f liars send that much, so their load together would grow with the square of f. That has not been measured.

**Test.** `TestAnHonestHolderAmongSixteenCanPassOnFiveLyingLanes` in internal/controller/mesh.
