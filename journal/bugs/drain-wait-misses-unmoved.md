# drain-wait-misses-unmoved

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** `drain --wait` said that the traffic had left, while every packet of an unmoved switch still crossed. A Linux router showed the same.

**Cause.** It took "no service's rule crosses" for "no traffic".

**Fix** (a model). It fails, and says that it cannot tell, if an end of a drained link takes no services.

**Test.** `TestADrainIsNotCalledClearAtASwitchThatForwardsByItsOwnFlows`, and the case.

**Cost.** A read for each end. `service list --via` still lists nothing at such a link.
