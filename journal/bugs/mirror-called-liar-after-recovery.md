# mirror-called-liar-after-recovery

**Found by** the tester of clients and mirrors (a model), on a real cluster.

**How it showed.** After a recovery from a backup, `cairnctl history` failed with "the mirror lied", for a version that the recovery had kept.

**Cause.** The archive proves a block by the certificate at the end of its run. `VerifyVersion` refused that certificate, because its own block had been given up.

**Fix.** The bound applies to the version that is proved, and not to the block that the proof passes through. A replaced roster gains nothing: it could already vouch directly for any version
up to the end of its epoch. Stored archives become readable as they are.

**Test.** `TestKeptVersionsCanBeReadThoughTheirCertificateWasGivenUp`.

**Cost.** None. The check is the client's, so an older client still fails.

**Not chosen.** Fetching an earlier certificate from the controllers: after such a loss there may be none.
