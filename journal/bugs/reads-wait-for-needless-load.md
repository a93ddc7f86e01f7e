# reads-wait-for-needless-load

**Found by** the model that timed the fixes, as more failed reads in an outage than 8d4d74e had ([cost-of-fixes.md](../cost-of-fixes.md)). It came with the fix of
[known-route-error-below-three](known-route-error-below-three.md), and was in no release.

**How it showed.** With all seven killed for 6 s, on a fifth of the network and three cores, 793 reads failed with an honest controller in reach. Nearly all that were
asked from half a second before the restart until the controllers were up ran into their deadline of 5 s, while later ones were answered.

**Cause.** Controllers return one by one. The first poll that was answered showed one, so each client began to fetch the whole network from it, to find routes itself. A build that printed the loads
showed 2.8 to 3.2 s for each, though six controllers were up within 0.4 s. Every read that had begun by then waited for the load, and those held all the slots for requests, so nothing polled again.

**Fix.** The load polls every 150 ms, and ends once 2f+1 controllers have its version or the cluster is fresh. Its reads start again. Liars cannot end it by themselves: with 2f+1 in reach, enough are honest to sign.

**Test.** `TestAReadWaitsForNoLoadOnceTheControllersAreBack` in `client`. Without the fix its read takes 6 s, and not 0.3.

At full size, 9,200 to 10,400 reads then failed in a blackout of 6 s, in eleven runs, against 9,000 and 10,000 for 8d4d74e. None of them had a controller in reach.

**What the count of failed reads means.** Most of it is the blackout itself, which at 2,000 a second is over 12,000 reads. Fewer fail only because a read takes up to 3 s to give up
in such a load, as the dials to each controller go one at a time. So those of the blackout's last seconds are still waiting when a controller returns, and it was these that the load made miss their deadline.

**A wrong guess.** I first suspected the handshakes of the switches, which press the controllers at the same moment.
