# padded-writes-fill-the-log

**Found by** a tester (a model), in the [trial of writes](../writes-trial.md), before any release had it.

**How it showed.** A key with the default grant sent removals of a name of 32,000 letters. They were saved as refused, at 10 MB a second, which an archive would keep. Another application's p99 rose from 18 to 31 ms.

**Cause.** The rate counted operations, and not bytes.

**Fix.** A write counts for at least one operation in each 256 bytes, so the default grant allows 0.26 MB a second. A full write of 256 operations has at most 128 bytes for each, and pays nothing more.

**Test.** `TestPaddedWritesUseUpTheRate` in internal/replica/home.
