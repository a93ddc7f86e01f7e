# Reads fail during a recovery from an epoch with no block

A model tester of the core found this by reading `rescue/interim.go`. It is the remainder of `reads-fail-until-first-block`.

**How it showed.** With two controllers lost, a change replaces a third by one that never starts. The four survivors give stale answers. An order with no loss is applied.
Until its new controllers run, every read fails with "the controllers that answered hold no certified version yet". It showed in 3 of 3 runs. Both controls passed, in which the third is lost with no change of members.

**Promise.** Without a quorum, reads return the last certified version, tagged stale. The manual lets them fail after `recover apply` only if the order accepts a loss.

**Class.** hang.

**Cause.** The survivors' head is the anchor of the epoch that the change began, and has no certificate. `keepInterim` takes any such head for an earlier order's, and writes no file.
`Head.Certified` gives that anchor with the certificate that ended the epoch before, and is not used there. If an earlier recovery has left a file, that one is shown instead: see `old-interim-shown-again`.

**Fix.** `keepInterim` saves such an anchor as the version that ended the epoch before.

**Test.** `TestARecoveryFromAnEpochWithNoBlockShowsTheVersionThatBeganIt`, and `lab/cases/admitted/no-interim-after-member-change`.
