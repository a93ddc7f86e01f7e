# pushed-label-takes-host-address

**Found by** the tester of fences and forwarding (a model), on real bridges, from a lead that another model had from reading the code.

**How it showed.** An operator's flow pushed a plain MPLS label on a host's packets, and left their destination address. The tester chose that label to equal the low 20 bits of a service's last label.
The host sent plain IP to the address that holds the other 44. All 20 packets were delivered with no firewall, and `audit` found nothing and counted nothing as unfollowed. With an ordinary address they kept to the operator's path.

**Cause.** The fence looks at a frame as it comes in, when it has no label yet. The next switch's gate admits all that its neighbour sends. `audit` takes a pushed label for the whole of it, although the host chooses the rest.

**Fix.** One more flow, just below the fence, drops every frame that no gate has admitted and whose destination has the mark, whatever its type. The mark is a multicast address
in the locally administered quadrant that IEEE 802c reserves, so ARP, IP multicast and broadcasts are untouched. It costs one flow a bridge, and in a table that is full at the upgrade that takes the next place which a service frees, as a tester showed. `TestAHostCannotBringALabelsAddress` in agent/ovs fails without it.

The first fix was to `audit` alone, and the tester pointed out that all 20 packets still missed the firewall. That part stays, for other drivers: `audit` follows whether a flow has set the destination address. If none has, and a plain label comes to a switch that has a rule with those low 20 bits, it counts the way as unfollowed.

**Test.** `TestAuditDoubtsAPushedLabelThatAHostCanComplete` in internal/state/trace, also with another label and with the address set. As first written it pushed the label of a switch that
its packet never came to, so it could not have passed. It now pushes the label of the switch that it names.

**Not chosen.** Widening the fence itself would save the flow, but would change the match by which an agent knows an earlier release's fence, so links could fall during an upgrade.
Labels change as paths move, so an audit speaks for its version alone, as it does for all else.
