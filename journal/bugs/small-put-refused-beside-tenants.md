# small-put-refused-beside-tenants

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** One application had 500 tenants at a switch. Another's 50 services there, which overlapped nothing, were refused every time.

**Cause.** A service with no port was compared with each port and VLAN in turn. The write needed 50,000 steps, of 32,768 a second.

**Fix.** Claims with a port are also kept in the order of their prefixes. See [writes within their grants](../writes-within-grants.md).

**Test.** `TestPortlessServicesAreSavedBesideAnyNumberOfTenants`, and the case.
