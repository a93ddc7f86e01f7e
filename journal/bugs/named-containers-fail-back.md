# named-containers-fail-back

**Found by** a model tester of the late fixes, as a relative of `containers-fail-back`.

**How it showed.** Three controllers ran in containers with no machine-id and fixed host names, as the upgrade's steps advise. They moved while c6 and c7 were down, and the operators recovered with no `--remove`. Nobody vouched.
After a drain was saved, the folders left behind gave a linearizable read without it.
It showed in 2 of 2 runs. In the control, where the containers saw their host's machine-id, the moved three waited.

**Promise.** A folder that is left behind can never vote again. Saved updates survive, and a linearizable read has them all. **Class:** loss.

**Cause.** That of `vouched-containers-fail-back`: with no id and one name, `moved` (`internal/replica/host.go`) takes a move for a reboot, and never asks `fenced`.

**Fix.** The host name no longer counts. After a recovery, a rebooted machine with no id needs five old members that have entered the order or were removed by it. See [moved folders](../moved-folders.md#machines-with-no-id).

**Test.** `TestRebootedContainersVoteAfterARecoveryOnceFivePeersHaveEnteredIt`, and `lab/cases/admitted/named-containers-fail-back`.
