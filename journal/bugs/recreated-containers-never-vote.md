# recreated-containers-never-vote

**Found by** a model tester of recoveries.

**How it showed.** A site of three containers rebooted, and they were made anew with random host names. Nothing committed, even after `vouch`. It came with [moved-folders](../moved-folders.md), and was never released.

**Cause.** With no machine-id, another host name counted as a move.

**Fix.** It now counts as a reboot for which no voucher is taken, so five peers must answer. One of those is then at any failback of three. Four or more that move and go back together, with no ids, can still pass.

**Test.** `TestNewContainersVoteOnFiveAnswersAndOnNoVoucher` in internal/replica; `lab/cases/admitted/recreated-containers-never-vote`.
