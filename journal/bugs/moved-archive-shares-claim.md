# A moved archive shares its claim with the next one in its old place

A model tester of the clients and mirrors found this, as a relative of `copied-archive-shares-claim`.

An archive is moved with `mv` to a second mirror's folder, and the first mirror begins a new archive in the old place. The two share a key. The second mirror is then away for longer than the controllers keep unclaimed blocks. When it returns its history lacks over 130 versions, and a link's failure with them.

It showed in 2 of 2 runs. The control, which copies the archive and deletes the original, passed.

It breaks the promise that controllers keep the blocks which an absent archive lacks. Its class is hole.

`archiveNumber` keeps the stored name through a rename of the folder, since the file keeps its inode and time of change. That name is the host and the old path, which is also what a new archive in that place makes. So the first mirror moves the claim on for both.

**Fix.** The note has the file's path too, so a moved folder makes a name from its new place. Its old claim stays until `cairn mirror --retire`, or until a new archive takes it over.

**Test.** `TestACopyOfAnArchiveIsAnotherUnlessItTakesItsPlace` in internal/mirror, and `lab/cases/admitted/moved-archive-shares-claim`.
