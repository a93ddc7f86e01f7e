# bad-write-fails-good-ones

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** One write had a field that this release does not know. The 20 good writes after it failed with `ErrUnconfirmed`.

**Cause.** The client's check let through what the controllers' parser refuses. The write took a number, and its whole call was refused.

**Fix.** `Begin` runs the controllers' own parser before a write gets a number. If a call is refused even so, later calls no longer wait for its numbers, since [one loop owns the numbers](../one-loop-for-numbers.md).

**Test.** `TestAWriteThatControllersCannotReadGetsNoNumber` in client.
