# renewal-ends-dead-agents-echo

**Found by** a model tester of the fixes for bridges and routers.

**How it showed.** While e's agent was down, w's was restarted and later died. When e's came back, it removed its gate, and 0 of 20 packets arrived 15 s later. That was so in 2 of 2 runs. The control, with no restart, passed, and so did 13b75d06.

One agent is enough, as in a crash loop. An agent that was killed 20 to 200 ms after its start stopped the service in 5 of 9 tries. With 13b75d06 none of 9 did.

**Promise.** A bridge whose agent is dead goes on forwarding.

**Class.** drop. The area is ovs. It is new in 7d13c8fe.

**Cause.** `session.renewal` removes the echo for the former token at once, and `wantedFence` keeps only `formerGate` for it. A neighbour that has not heard the new token asks with the former one, gets no echo, and shuts its gate. The former token needs an echo for as long as it has a gate.

**Fix.** It has one.

**Test.** `TestATokenFromBeforeARestartLastsOnlyUntilTheNeighbourHasTheNewOne` in agent/ovs, and `lab/cases/ovs/renewal-ends-dead-agents-echo`.
