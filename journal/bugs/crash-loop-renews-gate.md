# crash-loop-renews-gate

**Found by** the tester of the round's last fixes (a model), on real bridges, from a lead of the tester of gates.

**How it showed.** With no quorum, an agent was killed, and a trusted port's cable was moved to a host. The agent was then started and killed every 5 s. After 35 s the gate was still open, and 20 of 20
labelled packets from the host arrived without passing the firewall. With a quorum the gate stayed too, though in that one run the label from before the move delivered nothing. An agent that kept running shut the gate. It showed in two runs of two, and with the release before too.

**Cause.** Each run keeps the gates that it finds for 10 s, and renews the lease at once. Nothing on the bridge says that the run before had only inherited a gate, so runs shorter than 10 s pass it on for ever.

**Open.** No fix was built. Three were weighed:

- Not to renew the lease while a gate is in doubt lets one silent neighbour stop all of a bridge's traffic after a slow restart.
- To take any link frame on the port as the neighbour's word can be done in the driver, but the host could send one.
- The likely fix marks an inherited gate on the bridge until a signed greeting comes, and inherits no marked gate. It needs a new call from the agent to a `Fencer`, and a mark that the flow monitor shows and earlier agents ignore.

**Test.** `TestAGateThatIsOnlyInheritedGetsNoNewLease` in agent/ovs, expected to fail. It shows the renewal; a fix by marks would replace it with a test that the second run inherits nothing.
