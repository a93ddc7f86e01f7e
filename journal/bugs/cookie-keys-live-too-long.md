# cookie-keys-live-too-long

**Found by** the [security review](../security-trial.md) (a model).

**How it shows.** After a stop, a copy of a controller's disk could open three days of its datagrams, where the threat model allows two.

**Cause.** A rotation that came late kept the old key for a whole day from then.

**Fix.** A new key is dated from when it was due. A stopped controller still erases nothing, and the disk may keep the old file's blocks.

**Test.** `TestALateRotationDoesNotLengthenACookieKeysLife` in internal/controller/gateway.
