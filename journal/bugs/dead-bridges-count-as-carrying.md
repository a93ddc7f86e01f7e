# dead-bridges-count-as-carrying

**Found by** a model tester of the clients and connectors.

**How it showed.** `ovs-vswitchd` was killed at both ends of a service's only link. Both agents went on running, and reported the link down. 15 s later no packet arrived, but a fresh `service status` counted the service as carrying, `trace` said "delivered", and `audit` exited with 0.
It showed in 3 of 3 runs. With one bridge killed, the service was down in 2 of 2 controls.

**Promise.** `service status` says which services are down (P118), and an `audit` that exits with 0 means a sound network (P135).

**Class.** wrong. It takes two crashes, or likely one where two bridges share a daemon.

**Cause.** An agent that has lost its bridge darkens the ports, and leaves all the flows in the view, its gates among them (`session.darken` in `agent/ovs/driver.go`).
`index.restate` in `internal/controller/forwarding/wires.go` takes a link that is down and has both gates for `unattended`: one whose bridges forward while an agent is dead. It counts on the live end to remove its gate, which needs a bridge. `trace` follows such a link too. The view does not tell a dead bridge under a live agent from the reverse.

**Fix.** An agent whose bridge has gone takes its gates out of the view. If both agents die with their bridges, nobody is left to say so.

**Test.** `TestAServiceBetweenTwoDeadBridgesIsDown` in lab/ovs, and the case `ovs/dead-bridges-count-as-carrying`.
