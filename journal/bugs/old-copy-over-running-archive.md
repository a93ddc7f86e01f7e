# old-copy-over-running-archive

**Found by** a model, by reading, as a relative of [old-copy-over-running-folder](old-copy-over-running-folder.md). **Area:** ops.

**How it showed.** In a Go test with no scrub, an earlier copy of an open archive was put back. The archive wrote on past a hole, or into a file with no name, and reported no gap. So it told the controllers that they need keep nothing.
On real programs the seventh release passes the case, since the scrub goes round a small archive every 5 s. It rests 50 times as long as it reads, so round a large one it takes hours.

**Class:** loss of history.

**Cause.** What each log holds was remembered by its name alone, and the writer asked only whether that name existed.

**Fix** (the same model). Both go by the file's inode, size and time. A log that has changed is surveyed afresh at the next claim, and the writer starts a new one. What is missing is then an ordinary gap. A mirror need not stop as a controller does, since it has promised nothing.
A new file's number also follows the highest in the folder, which may now be another's.

**Tests.** `TestAnArchiveThatIsPutBackWhileOpenFetchesWhatItLost`; `lab/cases/ops/old-copy-over-running-archive`.
