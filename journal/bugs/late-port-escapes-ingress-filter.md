# late-port-escapes-ingress-filter

**Found by** a model tester of the agents and bridges.

**How it showed.** The manual's filter against spoofing was written for the number 10, and the tenant's port was then added with that number. The filter worked. The port was taken out and put in again, and got another number. Its service came back, 20 of 20 spoofed packets arrived, and `audit` exited with 0. The agent ran throughout.
It showed in 3 of 3 runs. With the port added before its filter, none arrived in 2 of 2 controls.

**Promise.** If a port comes back with another number, "it is shut until you add its flows again, or delete the old ones" (`docs/using/filters.md`).

**Class.** hole. It takes only plain use, and is a relative of `replugged-tenant-escapes-ingress-filter`.

**Cause.** `session.noteFilteredPort` in `agent/ovs/moved.go` files a flow under the name that its number has at that moment, which is empty. When the port comes, `nameEarlyFlows` in `agent/ovs/ingress.go` mends the digest, but not `ingress.ports`. So `movedPorts` looks for a port with no name, and shuts none.

**Fix.** When a port comes, the flows for its number are filed under its name.

**Test.** The case `ovs/late-port-escapes-ingress-filter`, and `TestAPortThatCameAfterItsFilterIsShutWhenItLeavesThatBehind`.
