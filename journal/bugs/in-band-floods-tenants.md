# In-band control that the operator allows floods a tenant's frames

**Found by** a model, which wrote a case for this admitted limit.

**How it showed.** The operator set `disable-in-band=false`, and then a manager, while the agent was paused. A tenant that had the manager's address sent ARP requests, and another customer got them.

**Cause.** The flows of in-band control are hidden, outrank all others, and do as `normal` does. They come with the database's commit, and the agent acts only after it.

**What was tried.** Whatever stops this must be in place beforehand, and must be a setting, since no flow is asked. The tenant's port was made a trunk of the VLAN 4095 alone, which `normal` heeds and Cairn's rules do not. In one run the other customer then got 0 frames, against 3, and the service still carried.
But the port's VLANs are the operator's, and the setting would have to be on every tenant's port at all times. It takes those ports out of every `normal` flow of the operator's too, by which tenants may reach their gateways. Whoever can allow in-band control can also undo it in the same commit. It was not built.

**Fix.** Tenants' ports are now in a bridge of Cairn's own, where every port is `protected`. `normal` forwards nothing between such ports, and Cairn's flows clear the in-port first. That is a setting which is in place beforehand, and costs the operator nothing.

**Test.** The case `ovs/in-band-floods-tenants`. It now allows in-band control on Cairn's bridge too, and checks that the hidden flows have come.
