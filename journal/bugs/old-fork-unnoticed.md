# old-fork-unnoticed

**Open.** Found by a tester of old disks (a model).

**How it shows.** More than two faults have forked the log, and a switch or a reader later shows a certificate of the other branch. The controllers should halt. They do not if that certificate lies between two that they hold of the same term,
and is over 512 certificates old; or if all of them have since started from a later checkpoint.

**Cause.** A controller compares a witness with the certificates in its memory. Two certificates show a fork by themselves only at the same height, at adjacent heights, or when the lower has the higher term.

**Harm.** The promises do not cover so many faults. But nobody is paged, other than by the agent whose receipt was lost.

**A fix to try.** Look the witness's height up in the kept blocks on disk, in a job, at a limited rate.

**Test.** `TestAnOldCertificateOfAnotherBranchShowsAFork`, marked as known.
