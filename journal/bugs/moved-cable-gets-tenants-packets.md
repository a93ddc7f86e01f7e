# moved-cable-gets-tenants-packets

**Found by** a model tester of the clients and connectors.

**How it showed.** A tenant's service crossed the only link from w to e. The cable's far end was pulled out of e, and put into a stranger's machine. All agents and controllers were well. 15 s later the link was down in the view, w had no gate, and the service was `down`. Yet 20 of 20 of the tenant's packets came to the stranger, with their whole payload under the label.
It showed in 4 of 4 runs. With the link drained first, none came in 2 of 2 controls.

**Promise.** A packet leaves by its own service's port and VLAN, or not at all (P129), and with no route the traffic is dropped (P111). The threat model leaves out a tap because it is invisible. Here the agent knows that its neighbour is not on the cable.

**Class.** packet. It takes one wrong patch, on a link that has no way round.

**Cause.** `work.stalls` in `internal/controller/forwarding/derive.go` leaves a path in place while its link is down, in the belief that "it loses its packets there". But the fence guards only the way in. `sendOn` in `agent/ovs/fence.go` outputs whether or not the port has a stamp, and `unstamped` does nothing. So once the carrier returns, the frames go to whoever is there.
The last resort in `session.group` (`agent/ovs/groups.go`) also outputs to a port with no gate; that was read, and not run.
No true neighbour admits an unstamped frame, so ending the rule where there is no stamp would lose no traffic.

**Fix.** A frame for a port with no stamp is dropped, and so is one whose port and bypass both lack a gate. A bridge whose agent is dead keeps its stamps, and still sends.

**Test.** `TestNothingLeavesByAPortThatHasNoGate` in agent/ovs, and the case `ovs/moved-cable-gets-tenants-packets`.
