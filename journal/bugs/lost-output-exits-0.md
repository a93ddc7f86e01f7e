# lost-output-exits-0

**Found by** a tester (a model). **Area:** ops.

**How it showed.** `cairnctl inspect FOLDER > /dev/full` exited with 0. So did `--help`, `version`, and every command that printed with `Fprintf`.

**Cause.** Each command had to check its own writes, and only the reading commands did.

**Fix** (another model). Every program runs its commands through `program.Execute`, which remembers the first write that failed. The command is not interrupted, since half of a recovery's step is worse than a lost line. The two examples that print check their writes.

**Test.** `TestACommandWhoseOutputIsLostFails`.
