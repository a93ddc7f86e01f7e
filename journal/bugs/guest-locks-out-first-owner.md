# guest-locks-out-first-owner

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** An application had a port and VLAN. Once the operators or another application also used it, the first owner could not change its service's prefix, or add one there. It was read in the code, and shown by the test.

**Cause.** `admit` counted a circuit's owners, and did not know which came first.

**Fix.** Under the third rules a later owner's tally is marked as a guest's, and only a guest needs a grant that names the port. All who shared a circuit before the upgrade count as guests, since nothing tells who was first.

**Test.** `TestAGuestDoesNotLockACircuitsFirstOwnerOut`.
