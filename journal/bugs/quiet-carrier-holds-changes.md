# quiet-carrier-holds-changes

**Found by** the model that built the rules for [late reports](../late-reports.md).

**How it shows.** All three homes ask for quiet, and the carrier then dies or lies. The switch's next change waits for up to 3 s, even if the overload is over. A link-down does not.

**Cause.** A standby that has asked for quiet is sent neither copies nor retries until that time has passed.

**Open.** No fix was tried. Those copies are what fed overloads.

**Test.** `TestACarrierThatDiesAfterAllAskedForQuietHoldsNoChange` in internal/switches/reporter is expected to fail.
