# quiet-carrier-holds-changes

**Found by** the model that built the rules for [late reports](../late-reports.md).

**How it shows.** All three homes ask for quiet, and the carrier then dies or lies. The switch's next change waits for up to 3 s, even if the overload is over. A link-down does not.

**Cause.** A standby that has asked for quiet is sent neither copies nor retries until that time has passed.

**Fix.** A controller takes its word back once its own reports have been quick for 250 ms, and the switch then sends it what it has missed. [back-offs](../back-offs.md) has the designs that failed.

**Open.** While the overload lasts, and for 250 ms after, a failed carrier still holds a report. So it does if the one datagram is lost.

**Test.** `TestCarriersThatFailAfterAnOverloadHoldNoChange` in lab/sim. In its first form, changes waited for 1.6 to 3.8 s without the fix. `TestACarrierThatDiesAfterAllAskedForQuietHoldsNoChange` in internal/switches/reporter is expected to fail: there no such word arrives.

**Fixed.** Every new report goes to all homes, quiet or not, and a quiet standby does unasked what a retry would have it do. See [quiet-crowds](../quiet-crowds.md). The test is now an ordinary one.
