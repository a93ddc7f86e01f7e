# recreated-containers-never-vote

**Found by** a model tester of recoveries, by reading the fixes.

**How it showed.** One site's three controllers ran as "In a container" says, with no machine-id and a random host name. The site rebooted, and the containers were made anew on the same volumes.
All seven ran, and nothing was saved, even after `cairnctl vouch`. `status` said `RECOVERY NEEDED`, and advised `--remove c1,c2,c3`, where the manual says to remove nobody.
It showed in 3 of 3 runs. In 2 of 2 controls, with fixed names, writes resumed. They also resume with 13b75d06.

**Promise.** With five honest controllers connected, updates commit. A wait after a reboot ends when peers answer, or on `vouch`. **Class:** hang.

**Cause.** `watermark.Here` names such a machine by its host name, and `moved` (`internal/replica/host.go`) then demands a rejoin, for which no quorum is left. Within one boot a new name is harmless, so nothing warns before the reboot.
Only a table in `reference/storage.md` asks for a fixed name. The list in `installing/requirements.md` and the upgrade's steps do not. The folder holds only a hash of the old name.

**Test.** `lab/cases/admitted/recreated-containers-never-vote`.
