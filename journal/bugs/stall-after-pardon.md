# stall-after-pardon

**Superseded** in what it says of pardons, which are now [a new key](../pardon-by-new-key.md).

**Found by** the engineer who measured the release (a model), in one run of `all-lies` in three; see [baseline.md](../baseline.md#a-pardon-takes-longer-than-four-seconds).

**How it showed.** Two pardoned flooders were still shut out when two others began to lie, and nothing committed for 1.5 s. In the simulator, junk that the network holds until just after the pardons
has both flooders fined again. Two other controllers are then killed, and nothing is saved in 500 ms.

**Cause.** A pardon cleared the debt at one instant, but junk from before it is found later: it is in the sockets, or waits in a lane. Each piece brought a new fine, and took the savings that pings and catching up need.

**Fix.** A peer's answer to a ping from after its pardon comes behind all that it had sent on that connection. So the first such answer renews its budget, once for each pardon. A batch is dated when it arrives,
and one from before the renewal is recorded but not fined.

**Tests.** In lab/sim, `TestPardonedFloodersMakeUpAQuorumAtOnce` and `TestAPardonCoversABatchThatWaitsInItsLane` fail without the fix. `TestAPardonRenewsABudgetOnlyOnce` shows what a liar cannot gain.

**Wrong guesses.** I first dated batches by the pardon itself. Those that arrive between it and the answer are checked a millisecond after the renewal, and were fined. I also expected a real storm to show the stall:
two flooders pardoned at 9.4 and 10.1 s, and two others mute from 13 s. Before this fix, but with volume no longer an offence, one run had a longest gap of 166 ms. So the four seconds were probably the connections' own charge
for a backlog, and what was left lasted about a second.
With the fix, and the two mute from 11 s, one storm had a longest gap of 143 ms and a p99 of 274 ms. I did not play that schedule without it.

**Cost.** A pardoned controller that goes on lying has one more fine forgiven. Long batches come by another connection, and one that trails the answer is still fined a second. A controller that
was shut out must still catch up before it votes, as after a restart.
