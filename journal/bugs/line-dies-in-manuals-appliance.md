# line-dies-in-manuals-appliance

**Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** Through the manual's Linux bridge a line carried only broadcasts, and counted as carrying.

**Cause.** Both directions enter the appliance by one port, so it learnt both hosts there.

**Fix.** That of [line-stops-others-at-appliance](line-stops-others-at-appliance.md): no source that it learns is a destination. LLDP and LACP, which a Linux bridge keeps to itself, now pass too.

**Test.** `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial, on both datapaths; the case `traffic/line-dies-in-manuals-appliance`.

**Cost.** The same.
