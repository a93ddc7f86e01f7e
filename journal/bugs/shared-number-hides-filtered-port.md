# After an agent's restart, a replugged port could escape the ingress filter

**Found by** the model that fixed it, while trying a [lead](../leads-ports.md). The lead itself, that the number's first port comes back unshut, did not hold.

**How it showed.** A filtered port was deleted, and `blue` got its number and a flow of its own. The agent restarted, and `blue` was taken out and put in again. All 20 of its forbidden packets arrived, in 2 of 2 runs. With no restart none did.
A relative was then read in the code, and showed in 2 of 2 runs. While the agent was stopped, a port got a flow in the filter and was replugged.

**Cause.** A number had one nameplate, so of two ports that had flows under it the agent's next run knew one. Flows with no plate were taken to be those of the number's present port, or of none.

**Fix.** There is a plate for each pair of a number and a name. A new run also gives a number's flows to the port that its door names, and to the one that has it now. It leaves out one of those that has plates only elsewhere, since another port's flows must not open it.

**Cost.** A plate does not say which flows were whose. So after a restart, a replugged port that shared its number is shut until all of that number's flows are written again for it, or deleted.

**Test.** The cases `ovs/shared-number-hides-filtered-port` and `ovs/filter-and-replug-without-agent`, `TestEveryPortThatHadFlowsUnderOneNumberIsKnownAfterARestart` and `TestFlowsThatWereWrittenWhileNoAgentRanKeepToTheirPort`.
