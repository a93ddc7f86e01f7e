# A tenant's port that was plugged into the operator's bridge went round the firewall

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** After `del-port` and `add-port br0`, 20 of 20 packets took the default route.

**Cause.** The agent only noted that the port was gone.

**Fix.** It moves a port with a recorded tenant's name back to Cairn's bridge, with no seal, where it carries nothing until it is adopted again. Shutting it by OpenFlow would not outlast a restart of the daemon. Until the agent has seen the change, the port is an ordinary one of that bridge: Open vSwitch has no way to bar a name beforehand.

**Test.** `lab/cases/leaks/replugged-tenant-goes-round-firewall`, and `TestATenantsPortThatIsPluggedIntoAnotherBridgeCarriesNothing`.

**Cost.** A port must be released before the operator's bridge can have it.
