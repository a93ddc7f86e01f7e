# old-fork-unnoticed

**Narrowed, and open.** Found by a tester of old disks (a model).

**How it showed.** More than two faults have forked the log, and a switch or a reader later shows a certificate of the other branch. The controllers should halt. They do not if that certificate lies between two that they hold of the same term,
and is over 512 certificates old; or if all of them have since started from a later checkpoint.

**Cause.** A controller compares a witness with the certificates in its memory. Two certificates show a fork by themselves only at the same height, at adjacent heights, or when the lower has the higher term.

**Harm.** The promises do not cover so many faults. But nobody is paged, other than by the agent whose receipt was lost.

**Fix** (another tester, a model). The replica hands out the certificates that its memory cannot settle. The controller looks their heights up in its kept blocks, off the loop, and gives back the certificate that conflicts.
Both are verified before anything halts. A look-up reads a whole file, so there are at most ten a second, with a rest of 100 times the work, up to 5 s. 64 may wait, and others are dropped.

**Left.**

- A fresh controller does not ask a switch for a certificate of its own term. Every idle switch names one in each probe, so to ask would never end.
- A block that is no longer kept shows nothing, nor one that is kept with no certificate of its own or of the next block.

**Tests.** `TestAnOldCertificateOfAnotherBranchShowsAFork` in internal/controller. `TestASwitchIsAskedForItsCertificateOfAnotherBranchOfThisTerm` is marked as known.
