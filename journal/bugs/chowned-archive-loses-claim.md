# chowned-archive-loses-claim

**Found by** a model tester of the late fixes, from a lead of the tester of clients and mirrors.

**How it showed.** An archiving mirror ran in a container with a random host name, on one volume, with `chown -R` before each start. At its fifth start controllers refused its claim: "4 archives have used this key".
It showed in 2 of 2 runs. The control, with no `chown`, passed. So does 13b75d06, with it.

**Promise.** Controllers keep the log until every archive has it. **Class:** promise. It is a regression. The case stops at the refusal, and shows no lost block.

**Cause.** `archiveNumber` (`internal/mirror/number.go`) trusts the stored name only while the file keeps its time of change. `chown` moves that even if the owner stays, and so do `chmod` and a new SELinux label.
Each start then makes a new number from the new host name. The earlier claims stay, and hold the log on the controllers until `--retire`.

**Fix.** The note has the file's time of birth, which a copy does not carry and `chown` does not move. The path and inode alone would not do: two new volumes give out the same inodes, so a copy at the same path on another host could pass for its original.

**Cost.** On a file system that gives no time of birth, the note still has the time of change, and a `chown` with a new host name still leaves a claim behind. That is safer than a shared claim, which loses blocks.

**Test.** `TestAnArchiveKeepsItsStoredNameThroughAChown` in internal/mirror, and `lab/cases/admitted/chowned-archive-loses-claim`.
