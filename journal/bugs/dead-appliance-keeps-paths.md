# dead-appliance-keeps-paths

**Found by** the model testers who drew up the list of bugs.

**How it showed.** Both ports of a firewall's appliance went dark. The service was still sent there and lost everything, though a second firewall was well.

**Cause.** The view knew nothing of ports that are not links, and a waypoint was chosen by its role alone.

**Fix.** The agent reports such a port. A path that is filtered there is moved at once, onto a route without that switch. With no such route it stays, and its status says why it is down.

**Test.** `TestAPathLeavesAFirewallWhoseApplianceIsDownIfItCan` in internal/controller/forwarding, and the case of this name.
