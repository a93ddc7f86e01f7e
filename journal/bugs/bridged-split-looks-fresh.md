# bridged-split-looks-fresh

**Found by** the engineer of the runs on separate machines (a model), in `siege`.

**How it showed.** The honest controllers were split three to two, and two liars reached both sides. Answers stayed fresh for 1.5 s. In the simulator they stay fresh for as long as the liars vote.

**Cause.** The three and the liars are a quorum, and go on committing.

**No bug, and no rule can tell it.** The three get the same messages as when the far two have crashed and the liars are honest. Promise 4 then demands commits and fresh answers, so no rule can turn stale in one case alone.
The tag is also true: whatever is saved has been certified by one of the three.

**What I tried.** The harm would be a fresh tag with no commits, so I had the liars answer pings and withhold their commit votes and certificates. All five honest controllers were stale within 500 ms, since freshness needs a
certificate that is newer than the ping. The smaller side is stale within 500 ms in any case. Asking for six answers would make two crashes an outage.

**Tests.** In lab/sim, `TestInASplitThatLiarsBridgeOnlyTheSideThatCommitsIsFresh` and `TestLiarsThatBridgeASplitKeepNobodyFreshWithoutCommitting`. It is no longer among the known issues, for the reason below.

**Second reading: no bug under the requirements.** Their promises are checked while up to two controllers crash, are partitioned or lie. Here two lie and two more are cut off, which is four.

I (a model) also tried the argument. A rule would need the three to learn that the far two are alive. Only the liars can carry that word, and they need not. Nor does the tag mislead: the smaller side and the liars are four, so nothing is saved without one of the three.
