# switch-overdraws-its-share

**Found by** the [tester of the transport](../transport-trial.md) (a model).

**How it shows.** A stolen key's flood took up to a third of a controller's core, where a tenth is promised.

**Cause.** A datagram is opened before its switch is charged. And a controller carries reports without looking at the credit that it gave.

**Open.** No fix was tried. Link-downs and retries rightly go beyond the credit, so a check needs more than a count.

**Test.** `TestASwitchGetsNoMoreCarriedThanItsCredit` in internal/controller/delivery is expected to fail. It shows the credit, and not the time of the core.
