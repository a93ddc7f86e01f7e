# pushed-label-takes-host-address

**Found by** the tester of fences and forwarding (a model), on real bridges, from a lead that the lead developer (a model) had from reading the code.

**How it showed.** An operator's flow pushed a plain MPLS label on a host's packets, and left their destination address. The tester chose that label to equal the low 20 bits of a service's last label.
The host sent plain IP to the address that holds the other 44. All 20 packets were delivered with no firewall, and `audit` found nothing and counted nothing as unfollowed. With an ordinary address they kept to the operator's path.

**Cause.** The fence looks at a frame as it comes in, when it has no label yet. The next switch's gate admits all that its neighbour sends. `audit` takes a pushed label for the whole of it, although the host chooses the rest.

**Open.** `TestAuditDoubtsAPushedLabelThatAHostCanComplete` in internal/cli/trace shows it.
