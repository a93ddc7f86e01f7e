# The simulator's checkpoints were skipped during a catch-up

**Fixed.** Found by a second model, as the planted bug "an epoch left without its last blocks" survived every scenario.

**Class.** a weakened test. The product was right.

**Cause.** A controller that has just started puts off its first checkpoint for up to 3 s, while it catches up, because its driver asks again. The simulator asks once.
Its schedules strike for 1.5 s, so none of their checkpoints met a catch-up any more, and neither did that of `TestEvictionThatOnlyTheLiarsSeeCertifiedLosesNothing`. No test had been edited, and all passed.

**Fix.** `CheckpointDue` says whether it will be repeated. Only then is it put off. The planted bug is caught again.
