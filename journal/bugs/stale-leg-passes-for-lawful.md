# stale-leg-passes-for-lawful

**Found by** the model that wrote [several-roles](../several-roles.md), as a limit of that design. Another model then reproduced it.

**How it showed.** Under `firewall;core`, 1,000 firewalls lost their role in turn. For two of them, the old label then named another firewall.

**Cause.** A name has about 20 bits, and `index.bearer` tries nine shifts of it.

**Open.**

**Test.** `TestAFormerWaypointsLabelNamesNoOther`.
