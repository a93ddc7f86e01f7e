# mirror-keeps-long-lease

**Found by** a model tester of the core, by reading the follower.

**How it showed.** The operators raised `--latency` to 20 s, and put it back to 500 ms. A mirror had both changes, and was then cut off. A drain was saved. For 19 s the mirror gave the route over the drained link, tagged fresh.
It showed in 4 of 4 runs. In 3 of 3 controls, whose longer latency was 600 ms, the mirror was stale.

**Promise.** A fresh answer has every write that was saved more than 500 ms before the read, and a mirror that is cut off tags its answers stale. **Class:** wrong.

**Cause.** `Follower.judge` (`internal/query/follow/fresh.go`) only ever moves the ring's `FreshUntil` forward, and `source.note` keeps each lease until it runs out. So a lease of the old promise outlives the change, by up to a minute.
By the code, a `client.Copy` and both kinds of watch do the same. So does a mirror or a controller that was cut off just before the change, and no change at the follower can help there.

**Fix.** A lease remembers the promise that it was given under, and a shorter one takes the difference off it. For servers that missed the change, `plan apply` waits out that difference before it ends, which may take a minute.

**Test.** `TestAShorterPromiseCutsACopysLease` in client, `TestApplyWaitsOutTheLongerPromise` in internal/cli/operate, and the case `lab/cases/core/mirror-keeps-long-lease`.
