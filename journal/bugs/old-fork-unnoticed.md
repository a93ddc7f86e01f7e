# old-fork-unnoticed

Found by a tester of old disks (a model).

**How it showed.** More than two faults have forked the log, and a switch or a reader later shows a certificate of the other branch. The controllers should halt. They do not if that certificate lies between two that they hold of the same term,
and is over 512 certificates old; or if all of them have since started from a later checkpoint.

**Cause.** A controller compares a witness with the certificates in its memory. Two certificates show a fork by themselves only at the same height, at adjacent heights, or when the lower has the higher term.

**Harm.** The promises do not cover so many faults. But nobody is paged, other than by the agent whose receipt was lost.

**Fix** (another tester, a model). The replica hands out the certificates that its memory cannot settle. The controller looks their heights up in its kept blocks, off the loop, and gives back the certificate that conflicts.
Both are verified before anything halts. A look-up reads a whole file, so there are at most ten a second, with a rest of 100 times the work, up to 5 s. 64 may wait, and others are dropped.

That left a fresh controller asking no switch for a certificate of its own term, since every idle switch names one in each probe.

**Second fix.** A switch that sees the log without a report that it has a receipt for shows the proof with each probe, unasked. That is so as soon as it gets any newer version.
For those that stay idle, each controller samples one switch a second, and none twice in a minute. With w such witnesses among n switches, seven controllers take about n / 7w seconds, by arithmetic.

**Third fix.** One witness among 120,000 switches took hours. So each controller now keeps 8 bytes of the hash of each of its last 524,288 headers, and asks at once when a probe names another. That takes about 5 MB.
The list is not stored. A rollback starts the controllers afresh, so it covers the heights that the two branches share. After a second restart of all, only the sample is left.

**A fourth fix, not kept** (another model). The rule was turned round: a switch is asked unless the list has its header, and only one that is ahead of the controller waits for the sample. The one witness was then asked at once.
But `TestLateReportsDoNotFeedAnOverload` failed: its last reports took 567 ms, and 137 without the change, with 9.9 messages for each against 8.6. I did not find whether the rule causes that, or only shifts the seed's luck.
It had also failed `TestNoChangeWaitsOutABackOffAfterAnOutage`, which then failed on 7 of 20 seeds without it.
It would also have sent every idle switch's certificate to the 64 places for look-ups, where the witness's could be dropped.

**Fifth fix** (another model). A start builds the list again from its kept blocks, in the background. Those are just the blocks against which a certificate can be held, so the list now misses no fork that could be proved from them.
No switch is asked that was not asked before, unless it names another block, and so no delivery changes. The list also began afresh whenever the controller fetched a view. It now leaves a gap.

**Cost.** Each start reads its kept blocks of the last 524,288 heights once more, at 16 MiB a second at most, and the second list takes up to 5 MB. Until that is done, which by arithmetic is half a minute for 512 MiB, only the sample works.
This was not run on real processes with switches.

**The limit.** Two certificates of one term, far apart, contradict each other only through the blocks between them. So a block that no controller keeps shows nothing, nor one that is kept with no certificate of its own or of the next block.

**Tests.** delivery/oldfork_test.go and `TestAStartRemembersTheHeadersOfItsKeptBlocks`. The first replaces the test that was expected to fail, and now also demands that the other switches are left alone. The lead (a model) is its second reader.
`TestAnOldCertificateOfAnotherBranchShowsAFork` in internal/controller, `TestEachSwitchIsAskedInTurnForACertificateOfThisTermThatMayBeOfAnotherBranch` and `TestEverySwitchThatNamesAnotherBranchIsAskedAtOnce` in its package delivery, and the reporter's `TestALostReceiptIsKeptAsProofAndIsNoTheft`.
