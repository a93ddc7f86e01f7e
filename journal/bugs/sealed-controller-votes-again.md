# sealed-controller-votes-again

**Found by** a tester (a model), by reading, and then shown on replicas.

**How it showed.** A controller halted on a late version while it knew of no block in its recovered epoch. It was then sealed for the next order, and promised not to vote. A certificate of its epoch ended the halt, and it went back to catching up and voting, seal or no seal.
The next order's claim to lose nothing rested on that promise.

**Cause.** A start took the first of three reasons to halt, and the seal came last. The reason that it took was one that a certificate ends.

**Fix.** The seal takes the place of any other reason, and keeps the stored proof.

**Test.** `TestASealedControllerStaysHaltedWhenItsEpochTurnsOutToHaveBegun`.
