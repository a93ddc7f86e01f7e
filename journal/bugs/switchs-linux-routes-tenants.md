# The switch's Linux routed a tenant's packets

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** With `ip_forward=1`, a tenant's packets came to the management network and to another tenant, and missed the firewall.

**Cause.** That of [tenant-reaches-switchs-host](tenant-reaches-switchs-host.md).

**Fix.** The same. The tables also drop what Linux would send out of an adopted port: [the shield](../shielding-the-host.md).

**Test.** `lab/cases/leaks/switchs-linux-routes-tenants`, and `TestTheSwitchsLinuxIsKeptOffAdoptedPorts`.

**Cost.** As there.
