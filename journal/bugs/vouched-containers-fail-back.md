# vouched-containers-fail-back

**Found by** a model tester of the late fixes, by reading them.

**How it showed.** Three controllers ran in containers with no machine-id and fixed host names, as the upgrade's steps advise. While c6 and c7 were down they moved to a standby machine.
`status` advised `vouch`, "unless this disk was put back from a copy". The folders were current, so the operators vouched, and saved a drain.
The three then started on the folders left on the first machine, with c6 and c7, while c4 and c5 were paused. They gave a linearizable read without the drain, and the log forked.
It showed in 2 of 2 runs. In the control, where the containers saw their host's machine-id, the moved three waited.

**Promise.** On any other machine a controller must be readmitted, whether or not you vouch for it, so the folder left behind can never vote again. **Class:** loss.

**Cause.** With no id and one name, neither `moved` nor `renamed` (`internal/replica/host.go`) holds, so a move passes for a reboot. A fixed name travels with its container, and says nothing of the machine.
The manual says that machines which share an id pass for one, but not those with none. "In a container" does not ask for the host's `/etc/machine-id`, and the changelog offers a fixed name in its place.

**Fix.** No voucher counts on a rebooted machine with no id, whatever its name. A copy of the files is a move on any machine. See [moved folders](../moved-folders.md#machines-with-no-id).

**Test.** `TestNewContainersVoteOnFiveAnswersAndOnNoVoucher`, `TestCopiedFoldersWaitThoughNoIdTellsTheMachinesApart`, and `lab/cases/admitted/vouched-containers-fail-back`.
