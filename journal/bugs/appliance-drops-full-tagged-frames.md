# appliance-drops-full-tagged-frames

**Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** Tagged packets of 1,500 bytes were lost at an appliance, and smaller ones passed.

**Cause.** The tenant's tag comes on top of the customer's, and the ports' MTU of 1,500 has room for one.

**Fix.** The agent raises an appliance's ports to 1,508, and the manual's recipe does so at the appliance.

**Test.** The trial of a lost appliance in agent/internal/bridge, and the case `traffic/appliance-drops-full-tagged-frames`.

**Cost.** None that was measured.
