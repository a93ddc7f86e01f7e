# testimonies-cost-nothing

**Found by** a tester of the promises (a model), by reading, and then counted in the simulator.

**How it showed.** In a cluster whose newest epoch came from a recovery, one peer sent 1,000 forged proofs a second that the order was void. Each started a job that checked five signatures, in the queue
of the controller's own reports. The peer paid only for reading them, and was never fined.

**Cause.** A testimony that proves nothing is no offence, since an honest peer that is halted in another epoch sends one too. But nothing else limited them.

**Fix** (a model). A peer gets one judged in each pulse, which is how often a halted one repeats its proof.

The answer to a probe had a smaller hole of the kind: each of the votes in its two certificates could claim to be a forgotten one, and was verified on the event loop. Now only the first is. No test counts those checks.

**Not taken.** Fining a false vote in such an answer passed its test. But peers keep a controller's newest vote unverified, so one that a fault had garbled would have had it shun all six at every start.

**Tests.** `TestAPeerCannotFloodARecoveredClusterWithTestimonies` and `TestAFalseVoteInEveryAnswerKeepsNobodyFromVoting` in lab/sim.
