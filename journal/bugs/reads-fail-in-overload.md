# reads-fail-in-overload

**Found by** the engineer of overloads (a model); see [overload.md](../overload.md#reads-that-fail-in-a-long-overload). It is two bugs.

**Fixed: a burst became bulk work.** The client gathered up to 256 single questions in a request, and over 64 get 4% of a core while a controller is pressed. Only a batch that waited for a slot was held to 64.
Now every gathered batch is, and the special case is gone. `TestABurstOfReadsDoesNotBecomeBulkWork` in client asks 500 at once, and saw a request of 244 without the fix.

**Cost.** A client with hundreds of callers at once sends up to four times as many requests, and they take the small reads' share of 0.7 of a core. I did not measure what that costs commits, or routes a second.

**Fixed: a question outwaited its version.** At nine times the promised rate a controller keeps about a second of versions, and a question can wait for longer. The controllers that had to confirm an answer had then dropped
its version, and so had those asked in a second attempt.

A read that names no version needs only one that is new enough, and the same at three controllers. So every controller now keeps *milestones*: the last version of each half second of block time, for 3 s, and six at most. A request that says
`or_later` and finds its version gone is answered from the next milestone. Blocks' times are agreed, so honest controllers answer from one of just two versions, whenever the request reaches them, and three of any five match.
No reader has a say in what is kept. A leader that lies about the time can change which six they are, but not their number. A read of several requests holds its version, as before; `Receipt` had not, and now does.

**Tests.** `TestAReadSurvivesALongOverload` in client: each question waits 1.5 s, and versions last 0.8 s. A route, a link and a receipt all fail without the fix. Its blocks used to be dated 2 ms apart though they came every 200 ms, as no
leader dates them, and are now dated as they come. `TestOneMilestoneStandsInForAVersionWheneverItIsAskedFor` and `TestALeadersDatesCannotMakeMoreMilestonesStay` in internal/query/versions test the ring.

**Cost.** Memory under load, and none in a calm, when the ring keeps everything for 5 s anyway. In one run with 12,000 switches, 44,000 reports of a flow each for a second of block time, and 20 blocks a second, the heap was 11 MiB with only the latest version,
17 with the ring, and 23 with its milestones. Keeping every version for 3 s took 36. That view is far smaller than the reference network's.

**Ways not taken.** Having each slow read hold its version needs 14 more requests a batch, and there is room for only eight versions. Milestones by version number would be too sparse or too dense, as the rate of blocks varies with the load.

**Wrong guess.** At first any later version was taken for an honest answer, and a liar that named a version from the future was no longer blamed. The signed answer now says which version it stands in for.

**Not measured.** The drill at that rate was not played again. There the controllers' share of CPU for reads also ran out, which this does not change: a read that gets no turn within its deadline still fails, as the README's limits say.

**Fixed: a read paid for its wait for a core**. While commits were pressed, a read was charged by the clock. On a starved machine the reads' share then bought few of them, and bulk reads, with 4%, all but stopped.
It is now charged its thread's CPU time, which costs two system calls for each turn of up to 16 questions, and only while commits are pressed. `TestAReadIsNotChargedForItsWaitForACore` in internal/query/api shows it.

Searches are still slower for a while [after a site is marked absent](silent-site-fails-reads.md). That failed reads only where a controller had under half a core.

**Fixed: small reads gave way until they failed.** While commits were pressed they had 0.7 of their core, whatever their queue. They now stop giving way once one has waited for 200 ms.
`TestSmallReadsKeepTheirDeadlinesWhileCommitsArePressed` in internal/query/api asks for 0.9 of the core: 737 of 5,000 failed before, and none now.

**Cost.** Readers can take the whole core, one in four, from pressed commits. That was not timed. Readers who ask for more than it still miss their deadlines, as in a calm.
