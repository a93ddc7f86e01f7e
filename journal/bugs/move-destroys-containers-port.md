# The move destroyed a container's interface

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** The container lost its device and addresses, after a dry run that promised its return.

**Cause.** Open vSwitch makes an internal port's device anew when its row changes bridges.

**Fix.** An internal or tap port that is in use is refused, also by the dry run: [the list of settings](../carrying-settings.md). The device cannot be kept. The case's set-up ended at the refusal, so the case now accepts one, if nothing has changed and the service still carries. [A second model](../second-reading-of-the-ninth-release.md), who wrote none of it, read that change.

**Test.** `lab/cases/traffic/move-destroys-containers-port`, and `TestAnAdoptionThatWouldLoseASettingIsRefusedBeforeAnyChange`.

**Cost.** The container needs a veth pair before its switch can be moved.
