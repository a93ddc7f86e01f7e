# lossy-link-keeps-paths

**Found by** the model that wrote [flap-damping](../flap-damping.md), as a limit of that design. Another model then reproduced it.

**How it showed.** After 20 s on a link that lost one frame in twenty, a service still lost 16 of 400 packets, beside a sound way.

**Cause.** A link turns unsteady only by falling.

**Open.**

**Test.** `lab/cases/ovs/lossy-link-keeps-paths`.
