# trickle-stops-catch-up

**Found by** the tester of lying controllers (a model), on a real cluster.

**How it showed.** One liar answered each request with one true block, after 89 ms. A restarted controller fell further behind and did not vote, though its honest peers offered pieces.

**Cause.** Any run, however short, erased every peer's word that the blocks were gone. The same let one peer keep a mirror or a local copy stale for ever.

**Fix.** A peer's "gone" stands until that peer sends a run, or the follower reaches its target. A controller takes pieces once four say so. A follower that wants every block runs down its
patience meanwhile, and each run gives back four fifths of the log's time that it covers. So one honest holder is followed for as long as it takes, and a trickle is not.

**Test.** `TestATrickleDoesNotOutweighThePeersThatLackTheBlocks`, for a controller, a local copy and an archive, with the liar in each place, and `TestAQuickRunNowAndThenBuysATrickleLittleTime`.

**Cost.** An archive leaps after a minute if three controllers lack the blocks and the others send them too slowly to gain. A liar can keep a mirror behind for about four times its outage,
during which it gets every block.

**A first fix was wrong.** It renewed the whole patience at any full run that came quickly. A liar could have sent one a minute.

**Not chosen.** Letting old marks decide an immediate leap: two honest peers with different gaps would have caused one.

**What that left.** A liar that sent blocks a little faster than the log grew was followed, where a leap would have been quicker. A follower a second behind took 2.6 s to catch up, against 1.2 with the liar silent.
Since an archive now [fills its gaps](../filling-gaps.md), runs give patience back only while more than f peers have not said that they lack the blocks, so that one of them is honest.
`TestALiarThatHoldsTheBlocksDelaysAMirrorNoMoreThanASilentOne` holds the two times together. The price: if only one or two honest controllers hold the blocks, and sending them takes over a second, the mirror
leaps, its watchers start again, and its archive fetches the rest in the background.
