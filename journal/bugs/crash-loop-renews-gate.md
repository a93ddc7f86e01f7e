# crash-loop-renews-gate

**Superseded** by [tokens](../link-tokens.md): gates have no leases now.

**Found by** the tester of the last fixes (a model), on real bridges, from a lead of the tester of gates.

**How it showed.** With no quorum, an agent was killed, and a trusted port's cable was moved to a host. The agent was then started and killed every 5 s. After 35 s the gate was still open, and 20 of 20
labelled packets from the host arrived without passing the firewall. With a quorum the gate stayed too, though in that one run the label from before the move delivered nothing. An agent that kept running shut the gate. It showed in two runs of two, and with the release before too.

**Cause.** Each run kept the gates that it found for 10 s, and renewed the bridge's one lease at once. So the lease said that an agent ran, not that anybody had been heard on a port, and runs shorter than 10 s passed a gate on for ever.

**Fix.** Each gate has a lease of its own, and only proof renews it: a handshake or a greeting in this run. The agent names the other trusted ports to the driver as *unproved*, through `Leaser.Lease`. The driver never opens such a port.
If it is open, its lease is replaced by a last one of 11 s, and a lease with that timeout is never written again. The bridge's clock does the rest, so a gate ends at most 26 s after its last proof, whatever the agents do.
The last lease has since been given [what was left of the one before](second-restart-outruns-lease.md), within the same bound.

The same mistake had two more forms:

- A third party's driver that set `Gated` would have had the bug too. `Gated` now counts only from a `Leaser`. A plain `Fencer` is called as before.
- A run takes any greeter's word until it has booted, so a host that speaks the protocol could have proved the gate anew in each short run, even with a quorum. The gate now shuts as soon as the record shows
  that its greeter is not the neighbour. With no quorum the greeter's word is still all there is: see [bonds.md](../bonds.md).

**Test.** `TestAnUnprovedGateRunsOutHoweverManyRunsInheritIt` and its two neighbours in agent/ovs; `TestAnInheritedGateIsUnprovedUntilItsNeighbourIsHeard` and `TestAGateShutsOnceItsGreeterIsFoundOut` in internal/switches/reporter;
`TestOnlyAGateThatCanRunOutIsInherited` in agent.

**Cost.** One more flow in table 253, and in the view, for each trusted port. The renewal every 3 s is one bundle of that many flows. An agent that restarts twice within one silence of a neighbour waits 11 s for it in all, not 10 s each time.

**Not chosen.**

- Leaving an inherited lease alone needs no mark at all. But after a stop of 10 s as little as 2 s of it are left, so two neighbours whose orderly restarts overlap would lose packets.
- Holding back the bridge's one lease while any gate is in doubt lets one silent neighbour stop all of a bridge's traffic.
- A flow's age needs a request that the flow monitor does not answer, and the agent would still have to say which gates to make young again.
- To take any link frame on the port as the neighbour's word can be done in the driver, but the host could send one.

**Wrong guess.** I hoped to do without a new call. Only the agent can check a signature, and only the driver can write to the bridge, so one of them has to tell the other. A second call beside `Fence` left a moment in which the two lists disagreed, so `Lease` takes both.
