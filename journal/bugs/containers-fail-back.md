# containers-fail-back

**Found by** a model tester of the late fixes, by reading them.

**How it showed.** Three controllers ran in containers with no machine-id and random host names. While c6 and c7 were down they moved to a standby machine, and waited. The operators recovered with no `--remove`, and saved a drain.
The three then started on the folders left on the first machine, with c6 and c7, while c4 and c5 were paused. They gave a linearizable read without the drain, and certified another drain. When c4 and c5 resumed, they halted.
It showed in 2 of 2 runs. In the control, where the containers saw their host's machine-id, the moved three waited.

**Promise.** A folder that is left behind can never vote again. Saved updates survive, and a linearizable read has them all. **Class:** loss.

**Cause.** The fix of `recreated-containers-never-vote` takes containers out of the fix of `failback-after-recovered-move`. `moved` (`internal/replica/host.go`) is false when both ids are empty.
`renamed` ends with any recovery, never asks `fenced`, and only blocks a voucher. After the recovery the three vote with four answers, and need none.

**Fix.** After a recovery a renamed container counts as moved, until enough unmoved members have entered the epoch. The cost: if the survivors' containers were all made anew after a reboot, with no machine-id, their order must accept a loss.

**Test.** `TestARecoveryAdmitsMovedFoldersOnceThoseLeftBehindHaveNoQuorum`, and `lab/cases/admitted/containers-fail-back`.
