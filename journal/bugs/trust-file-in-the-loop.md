# trust-file-in-the-loop

**Found by** review (a model), as the controller's half of `slow-disk-drops-links`. It was read, not seen.

**Cause.** At a change of roster every controller synced its trust file inside a turn of its loop, and stopped if that failed. A slow disk held up pings and
votes, and a folder that nobody had made writable would end all controllers at once.

**Fix.** A goroutine saves it, logs a failure, and tries again every 5 s and at the end. The log holds the roster too, so nothing has to wait.

**Cost.** A controller that loses its data folder before the file is saved starts from the older roster, and learns the rest from its peers. A start
still stops, and names the file, if that is behind the folder and cannot be written.

**Test.** `TestAnUnwritableTrustFileEndsNoController`.
