# sync-returns-stale

**Found by** the tester of the clients (a model).

**How it showed.** A `Copy.Sync` that spanned the return of a quorum succeeded with `Stale` set, in six outages of seven.

**Cause.** The barrier and the tag had different sources, and the barrier could end before the polls that renew the tag.

**Fix.** A follower's barrier also waits until the follower is fresh, within the same 2 s, so the reads just after it are fresh too, on a mirror as
well. `Sync`'s own answer is never tagged stale, as it holds all that was saved before the call.

**Test.** `TestASyncThatEndsAnOutageIsFresh` in client.

**Cost.** The first barrier after an outage waits for the next polls, which are 50 ms apart, or 250 ms after a failed one.

**What did not work.** Clearing the tag in `Sync` alone would have left the `Network` call after it stale.
