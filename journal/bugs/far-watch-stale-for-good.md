# Since mutual TLS, a watch over a long line is stale for good

**Found by** a tester (a model) of the operator's tools, at 77c65aec. AREA: admitted.

**How it showed.** `cairnctl watch --mirror HOST:PORT` ran through a tunnel to a fresh mirror. This is the share of 12 s for which it called the view stale, in one run each on a busy machine:

| Round trip | `HOST:PORT` | `http://HOST:PORT` | 13b75d06's `cairnctl`, `HOST:PORT` |
|--:|--:|--:|--:|
| 100 ms | 0% | 9% | 0% |
| 130 ms | 6% | 9% | 0% |
| 160 ms | 100% | 11% | 0% |
| 200 ms | 100% | 21% | 20% |

The case uses 170 ms. It showed in 5 of 5 runs, and in none of 4 controls by URL, which were stale for 6 to 25%. A watch beside the mirror was never stale.

**Promise.** docs/operating/mirror.md allows `HOST:PORT` for any desk, CHANGELOG.md allows "a tunnel", and P50 has answers fresh while a quorum is in reach. The same command was fresh with 13b75d06, and the changelog names no such cost. **Class:** refusal, caused by a fix (ea1f9b58).

**Cause.** `watch.follow` times freshness from before the call, so the opening of the connection counts against the 500 ms. TLS adds a round trip to that.
A late stream is replaced after a second "in case it was only slow to start". But the transport speaks HTTP/1.1, so ending a stream closes its connection, and each replacement pays for TCP and TLS again.
Timing the call from when its request is written (`httptrace`), or HTTP/2, should leave only one round trip.

**Fix** (another model). The client counts from when the request's last try got its connection. The mirror cannot have the request before that.
The moment at which it was written would be unsafe: a client that is paused just then would note it late, and call old updates fresh.

**Test.** `TestAWatchIsFreshHoweverLongItsConnectionTakesToOpen`, and the case.
