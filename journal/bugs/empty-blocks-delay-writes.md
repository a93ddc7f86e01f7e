# empty-blocks-delay-writes

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Three controllers were down for 100 s, and the leader was not among them. When one returned, a single write to an idle cluster took many seconds.

**Cause.** The leader signed an empty cut every 50 ms, up to 2,304 of them. Four cannot end a term, so on the fifth's return each was certified before anything new.

**Fix.** It signs no empty cut while its last has no certificate and no quorum has said within the promise that it votes. So about ten wait.

**Rules that I did not build.** To stop at a count of uncertified cuts would depose an honest leader whenever one block is slow to apply, since voters want a cut every 100 ms.
To stop while the last cut lacks five acks misses controllers that ack and do not vote, as one does that waits to be vouched for. The test has that case too.

**What is left,** by reading. Liars who say that they vote, and do not, still let the cuts pile up while fewer than five honest controllers are connected. So does a leader of 17bc9f12.

**Test.** `TestALeaderPilesUpNoBlocksWhileItHasNoQuorum`: after 20 s it counted 405 and 403 blocks, and allows 40.

**Cost.** None that I know of.
