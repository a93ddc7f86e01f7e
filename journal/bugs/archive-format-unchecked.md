# archive-format-unchecked

**Found by** a reviewer of the code (a model), who then showed it on the real programs.

**How it showed.** One flipped bit in a log's format number kept the mirror from starting, with advice to get a newer release.

**Cause.** No checksum covers the number.

**Fix.** A log is of another format only if the number says so, and what follows is no sound frame of this one. No version is lost. A later format must checksum its frames differently.

**Test.** `TestAFlippedBitInALogsFormatLosesNothing`. The test of a newer format now puts content in its log, since an empty one is passed over.

**Cost.** None. A flipped number together with a damaged first frame is still taken for a later format.

**A race in the script that found it.** It failed once on the mended mirror, with empty output: it can read the first run's log before the second has emptied it. That is from reading the script, and the next run passed.
