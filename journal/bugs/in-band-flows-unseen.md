# in-band-flows-unseen

**Found by** the tester of forwarding (a model), on four real bridges with no fault.

**How it showed.** The bridges also had an OpenFlow controller, set with a plain `ovs-vsctl set-controller`, whose address lay in a service's prefix. Of 20 TCP packets from a host to that address and port,
all 20 arrived without passing the firewall, while `trace` showed them passing it. Once a ring of three bridges had the setting, such packets went round it after the host had stopped sending, about 20,000 a second on one link.
`audit` found no fault, and counted nothing as `unfollowed`. That showed in 4 of 4 runs, and in one with `set-manager` instead. With `connection_mode=out-of-band` no packet missed the firewall or looped, in 2 of 2.

**Cause.** In-band control is Open vSwitch's default for a controller or a manager that it calls over TCP. It adds hidden flows at priorities from 180,000, with the action `NORMAL`, even in the `secure` fail mode.
They match TCP to and from the remote's address and port, and some ARP, on every port. OpenFlow neither lists nor monitors them, so the view lacked them, though [docs/installing/open-vswitch.md](../../docs/installing/open-vswitch.md) said that every flow is reported.
`checkSettings` in agent/ovs refused the `standalone` fail mode for the same flooding, but did not look at `connection_mode` or `other_config:disable-in-band`.

**Fix.** The agent works out from the database, as Open vSwitch does, whether the bridge has in-band control.

- An agent that installs refuses such a bridge, as it does a `standalone` one: it exits at its start, and later reports its links down until the setting is put right.
- On a bridge that has none yet, that agent sets `disable-in-band`, unless the operator has set the key. This came second: the tester saw that a controller which was set under a running agent
  still took packets round the firewall, since a refusal removes no hidden flow.
- Every agent reports two stand-in flows at priority 180,000, for IPv4 and for ARP. They may match or not, and their action cannot be followed, so `trace` shows them and `audit` counts them as `unfollowed`.
  An agent that only reports goes on, since running beside a controller is what it is for.

**The same mistake elsewhere.** I read how Open vSwitch 3.1 handles a packet before and beside table 0. A port mirror also sends packets on by no flow, to a port or a whole VLAN. It gets a stand-in, and is not
refused: like a flow of the operator's, it is there on purpose. The fallback of a `standalone` bridge with a controller was refused already. BFD, CFM, LACP, STP and LLDP only take their own frames away.

**Test.** `TestTheAgentTakesNoBridgeWhoseHiddenFlowsFlood` in agent/ovs holds the refusal against the bridge's own list of hidden flows, for eleven settings. `TestWhatABridgeHidesFromOpenFlowIsInTheView` in lab/ovs
changes the settings under running agents, and asks `trace` and `audit`. `TestAControllerThatIsSetLaterBringsNoHiddenFlows` in agent/ovs is for the setting. All fail without the fix.

**Cost.** A bridge with an in-band controller that carried services needs a setting before its agent is upgraded. Beside such a controller, or with a mirror, `audit` no longer counts 0 as `unfollowed`.
A bridge that had in-band control before, or whose operator sets the key to `false`, floods until the operator acts. A target given by name counts, even if it has no IPv4 address.

**Not chosen.** The agent could also end in-band control that is in use, but that may cut the bridge off from its controller, or from the manager through which the operator would undo it.

**Surprise.** A controller at 127.0.0.1 brings the hidden flows too, and a host can forge that source address. Only a manager is excepted there.

**Tried since** by the tester of labels (a model): of 14 settings of controllers and managers, the agent missed hidden flows only for an IPv4 address in brackets, such as `tcp:[127.0.0.2]:6653`, which it took for IPv6.
It now goes by the host inside the brackets, and `TestTheAgentTakesNoBridgeWhoseHiddenFlowsFlood` has that row. A port mirror showed in `trace` and `audit`.

**Later.** An agent that finds in-band control now sets its links' ports to `no-forward`, so the floods stay on that bridge: see `TestABridgeWhoseHiddenFlowsFloodSendsNothingOnItsLinks`. It knows a link by a stamp in the table, or by a gate in this run,
so it stops nothing on a bridge that has never carried services. The first version also found the ports to restore by their stamps. But adding the first controller, or deleting the last, empties the table, so they are listed in the database.

**Since then,** the agent also stops the ports that services name, as floods still joined the tenants of one bridge. `TestABridgeWhoseHiddenFlowsFloodSendsNothingToItsTenants` shows that. The floods before its next look at the settings, up to a second, remain.
