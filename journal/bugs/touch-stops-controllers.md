# touch-stops-controllers

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** saved.

**How it showed.** A nightly job changed only the times of the data folders' files: `touch`, or a backup that puts times back in whole seconds. All seven controllers exited within a tenth of a second.

**Promise.** With five honest controllers connected, updates commit. **Class:** stop.

**Cause.** `vfs.Watched` took any other time of modification for other contents.

**Fix** (another model). It keeps a checksum of each page that the controller has read or written. If only a file's time differs, it reads the file and compares. See [watching-the-folder](../watching-the-folder.md#when-only-the-time-differs).

**Cost.** About 4 µs a sync, and 4 bytes of memory for each 4 KiB of the files. After a `touch`, one write of the log waits about 6 ms.

**Tests.** `lab/cases/saved/touch-stops-controllers`; `TestANewTimeIsNoChangeButANewByteIs`. The tests of a change "in place" now read their file first, as a start does.
