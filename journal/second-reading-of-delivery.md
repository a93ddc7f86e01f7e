# A second reading of the tests that changed with the transport

A tester (a model) who wrote none of them compared each with its form at 8e4a8c52. All ran as unit tests or in the simulator. No drill was played.

| Change | Verdict | Done |
|---|---|---|
| The lying leader with a lying home was deleted | **The system was wrong:** [615 ms](bugs/receipts-one-by-one-double-wait.md). | Fixed. The test is in lab/sim, with four lies, two sets of round trips, and a leader that slows until it falls. Like the old one, it is strict while the leader stands. One change that also met the fall took 519 ms, which is marked as [known](bugs/worst-delay-over-promise.md). |
| Very slow disks got real agents, after 747 against a limit of 750 | **Both.** No agent has all its homes carry, so the new load is right. But [copies hid the queue](bugs/copies-hide-overload.md). | Fixed, with a test. The rate over 2 s did not rise, and 941 was not regained. The old agents never ran in the simulator, so no figure compares like with like. |
| Sends to stale homes, from 360 to 2,700 in 10 minutes, and to busy ones, from 180 to 270 a minute | The tests. The old limit for stale homes rested on a word to resume, over a session. With none, only a retry every 600 to 800 ms drains an outage in a second, and both limits are that rate for three homes. | Kept. It is a real cost. The wait grows with the switch's number, to 1.9 s at 120,000. |
| Four merged reports, not three | The test. The fourth is signed with the first retry, so that two waits do not add up. The count is still exact. | Kept |
| `Late` after 250 ms, not at once | The test. A switch with no sessions cannot know sooner than its timer. I tried 101 ms, and the status changes only when the machine runs. | Kept |
| Getting past the homes lost its `discard` | As strict. The test's lying homes drop every report anyway, and 600 ms stands. | Kept |
| The eviction's test excuses a move to the successor within its site | The test. A successor with a new number must draw its share from its site. Every other move is now barred, where up to 300 were known. | Kept |
| The slow home's test became a test of one stream | The test. I put the old one back, and busy homes kept their connections in 10 runs of 10. A paused one does cost a handshake, but through a proxy a pause cannot be told from a cut. | Kept. The old one would now fail on a machine that stalls for 2 s. |
| The drill of an eviction loses 1% of datagrams | Stricter, with the same claims. I only read it. | Kept |
| A follower gives a view up when n − quorum peers are left, not f | Right. It changes only which certified view is fetched, and only for sizes where the two differ. A quorum's worth of peers must lack the view, the follower perhaps among them, so liars cannot do it alone. It has a test. | Kept |
| `starved` judges no timed claim under the race detector | Right. It excuses only an answer that is needlessly stale, and the console's reason for one. Wrong answers still fail, and the stage before judges both. | Kept |

The same tester fixed [lost-start-spoils-gap](bugs/lost-start-spoils-gap.md), and narrowed [unbacked-read-fresh](bugs/unbacked-read-fresh.md) and [old-fork-unnoticed](bugs/old-fork-unnoticed.md).

**Not read:** about a hundred other tests that went with the sessions, the hints and the gate. One of them had guarded against the second bug above, so others may have too.
