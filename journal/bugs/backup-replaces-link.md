# backup-replaces-link

**Found by** the tester of the operator's tools (a model), as a lead.

**How it showed.** With `FILE` a symbolic link to another disk, `backup` succeeded, but put a file in the link's place. The copy on the other disk grew old, and the new ones shared the controller's disk.

**Cause.** The new backup is renamed onto the path, and a rename does not follow a link.

**Fix.** The command follows the links first, so the lock, the new copy and the rename are all in the target's folder. `filepath.EvalSymlinks` alone fails on the first night, when the target does not exist yet. It costs nothing.

**Test.** `TestABackupIsWrittenThroughALink`.
