# long-latency-no-linearizable

**Found by** the tester of the plan (a model).

**How it showed.** In a healthy cluster that promised a latency of a minute, most linearizable reads failed, and blamed the quorum.

**Cause.** A barrier waits for the next ping, and then for a block after it. Pings and empty cuts were a tenth of the promise apart, here 6 s, and a
barrier has 2.5 s.

**Fix.** A controller spaces its own pings and empty cuts by `Limits.Pulse`, which is 250 ms at most. It still judges its peers by the heartbeat.
Nothing changes for a promise of up to 2.5 s.

**Test.** `TestABarrierIsQuickUnderALongPromise` in lab/sim. `TestALongPromiseAllowsItsLongRoundTrips` checks that such a cluster still keeps its
leader and stays fresh with round trips of 2.9 s.

**Cost.** An idle cluster with a long promise makes four versions a second. A barrier still has 2.5 s, so it fails where round trips really take
seconds.

**What did not work.** I meant to cap the heartbeat itself. The engineer of the replica (a model) pointed out that peers are called dead by it, which a long promise must
not hasten. Longer timeouts would have made each read take up to 12 s.

**The rest**. That limit of 2.5 s was a bug where the promise allows longer round trips. A client does not know the promise, but every party knows for how long it is fresh, and that follows from the promise.
So a controller and a client each wait for that long if it is longer, and a follower for the promise itself. The client learns it from a poll, which it makes only after a second. Nothing changes under the default promise.
`TestALinearizableReadWaitsAsLongAsThePromiseAllows` in client covers all three.
