# An adopted port swallowed a line's LLDP, LACP, CFM and BFD

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Those frames never arrived, and the line counted as sound.

**Cause.** The port kept those settings, and Open vSwitch takes such frames before any flow.

**Fix.** The adoption is refused, and names the command that clears the setting: [the list of settings](../carrying-settings.md).

**Test.** `lab/cases/traffic/adopted-port-swallows-control-frames`, and `TestAnAdoptionThatWouldLoseASettingIsRefusedBeforeAnyChange`.

**Cost.** One more command for such a port. Ports that are adopted already are not judged again.
