# audit-blames-appliance

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A service with no first port started at a firewall with an appliance. All packets arrived, and `audit` reported black holes.

**Cause.** `auditor.origins` took the appliance's two ports for hosts'.

**Fix.** It leaves them out.

**Test.** The case `ovs/audit-blames-appliance`, and `TestAnApplianceIsNeitherBlamedNorTrusted`.
