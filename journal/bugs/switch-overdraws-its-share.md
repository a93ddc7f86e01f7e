# switch-overdraws-its-share

**Found by** the [tester of the transport](../transport-trial.md) (a model).

**How it shows.** A stolen key's flood took up to a third of a controller's core, where a tenth is promised.

**Cause.** A datagram is opened before its switch is charged. And a controller carries reports without looking at the credit that it gave.

**Fix.** A path whose switch is past its share is muted until it has some again, and its datagrams are dropped unopened. No report is carried that goes beyond both the credit and one and a half windows of its boot. Link-downs and retries may pass the credit.
The bound was first one window. That dropped honest reports whose predecessors were saved sooner elsewhere, as `TestOverloadIsPushedBack` showed.

**Left.** The kernel still reads each datagram, as it does a stranger's. The core's time was not measured again.

**Test.** `TestASwitchGetsNoMoreCarriedThanItsCredit` in internal/controller/delivery, and `TestAMutedPathsDatagramsAreNotOpened` in internal/net/datagram.
