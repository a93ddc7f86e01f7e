# pushed-label-takes-host-address

**Found by** the tester of fences and forwarding (a model), on real bridges, from a lead that the lead developer (a model) had from reading the code.

**How it showed.** An operator's flow pushed a plain MPLS label on a host's packets, and left their destination address. The tester chose that label to equal the low 20 bits of a service's last label.
The host sent plain IP to the address that holds the other 44. All 20 packets were delivered with no firewall, and `audit` found nothing and counted nothing as unfollowed. With an ordinary address they kept to the operator's path.

**Cause.** The fence looks at a frame as it comes in, when it has no label yet. The next switch's gate admits all that its neighbour sends. `audit` takes a pushed label for the whole of it, although the host chooses the rest.

**Fix.** `audit` follows whether a flow has set the destination address. If none has, and a plain label comes to a switch that has a rule with those low 20 bits, it counts the way as unfollowed.
The flow that does harm is the operator's, and Cairn changes none of those. docs/ovs.md says how to write it.

**Test.** `TestAuditDoubtsAPushedLabelThatAHostCanComplete` in internal/cli/trace, also with another label and with the address set. As first written it pushed the label of a switch that
its packet never came to, so it could not have passed. It now pushes the label of the switch that it names.

**Not chosen.** The fence could drop every frame from a host whose address has the mark, whatever its type. That would drop hosts' own multicast to such addresses, and change the match by which an agent knows an earlier release's fence.
Labels change as paths move, so an audit speaks for its version alone, as it does for all else.
