# A recovery gives a lost adjacency number to another link

**Found by** the model that designed the numbers, as a limit.

**Class.** leak: packets cross what they must avoid.

**Cause.** A recovery can lose a change of the wiring. The next link at that switch then got the same number, while a first switch that was not back still wrote it into headers.

**Fix.** The first new number at a switch after a recovery skips 16 for each epoch, since two recoveries can start from one backup. A history that gave out more than 16 at one switch can still collide.

**Rejected.** A fixed band of numbers for each epoch needs no record, but every link wired after any recovery would take four times the room in a header. Asking the switch fails when it has lost power.

**Test.** `TestNoRecoveryGivesALostNumberAgain` in internal/state/adjacency.
