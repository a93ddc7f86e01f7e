# recreated-survivors-never-vote

**Found by** a model tester of the late fixes, by reading the fix of `containers-fail-back`.

**How it showed.** The controllers ran in containers with no machine-id and random host names. One site was lost, and the other two rebooted, with new containers on the same volumes.
The operators followed "Recovering". The lossless order was applied, all seven ran, and nothing was saved. `status` said that the survivors' folders came from another machine, and advised removing all four.
It showed in 2 of 2 runs. In the control, with fixed names, writes resumed. They also resume with 13b75d06. So they do with a machine-id, or after a second order with `--accept-loss`.

**Promise.** Writes resume about 3 s after `recover apply`. **Class:** hang. It is a regression.

**Cause.** After a recovery `moved` (`internal/replica/host.go`) holds for a renamed container until `fenced`. That takes three old members that are not renamed, and here there are none.

**Fix.** A copy of the files is now known by its time of birth. So a rebooted container on its own folder no longer counts as moved, and the controllers that the order removed count among its five answers. See [moved folders](../moved-folders.md#machines-with-no-id).

**Test.** `TestRebootedContainersVoteAfterARecoveryOnceFivePeersHaveEnteredIt`, and `lab/cases/admitted/recreated-survivors-never-vote`.
