# A local copy of the view

**The problem.** A carrier's controllers compute their own routes, so they need the whole view in memory, and every change. The client could list the network, at 50 MB a time, and a
mirror could be watched, but on its word alone. The targets were a load in 2 s, and a lag of 50 ms at the 99th percentile in a storm.

## What is sent

| Option | Verdict |
|---|---|
| Each version's changed records, with a proof that no others changed | Not built. The client would need no flows and none of the view's rules. But every report changes its switch's stream record, so a proof opens two paths of the tree for each: by estimate 2 KB against 0.17 KB for the report, and built by a controller for each reader. |
| The changes, signed by f+1 controllers | Not built. It costs three signatures and three copies for each version, and ties nothing to the certificate. |
| The blocks, replayed by the client | Built. A controller only copies bytes, and the mirror's follower already did all the checking. |

So the follower moved to `internal/follow`, and the client imports the view, which the import rules used to forbid. The price is that a copy holds the flows,
and must be of a release that can replay what the agents send.

## How soon

The follower polled every 50 ms and then fetched, which alone uses up the target. An earlier entry had turned down a stream, because it needs its own rules for a slow source. It turned out to need
one. The polls go on, and if they show a block that the stream has not brought within 40 ms, the stream is dropped and the old path fetches it. The stream can save time, and nothing else.

One hole was found on paper. The follower counts what the stream has brought before it checks it, so that its own slowness is not blamed on the source. A liar could repeat old blocks
in front of a true run, which the check trims away, and so run that count far ahead and switch off the deadline. A run must now end at exactly the height counted.

## Measured

Reference storm of 20 s on separate machines, with a copy in each site that is loaded during the storm. Lag runs from the first commit at any controller until the watcher has the changes.

| Code | Load, s | Lag p50 / p99 / max, ms |
|---|---|---|
| First version, with the three copies loading at once under one key | 1.3, 1.8, 2.8 | 8 / 37 / 202 |
| With the changes below, and the copies loading 5 s apart | 0.7, 1.1, 1.5 | 8 / 17 / 46 |
| The same, with the ordering by lanes | 0.8, 1.3, 1.8 | 8 / 26 / 84 |

Each row is a single run. The first two are of the ordering before lanes, and differ in the loading as well as in the code. A controller serves a whole view to two readers of one key at once, so the third had to wait. On one machine
at a load average of 60 the first version gave 3.3 s and 205 ms, which said only where the time went:

| Of the follower's time | Change |
|---|---|
| A fifth went on scanning 12,000 switches at each version, for those that had fallen silent | A series of versions remembers the first time at which any can. That is a scan every minute or two. |
| A burst's links were described one by one | They are described on several cores, and so is a whole network. A changed port is decoded from the tree's diff, not looked up again. |
| The table of link costs was derived, and kept in step | Only a mirror needs it. |

The first guess had been that replaying would dominate. Listing the differences cost more.

## Why a route changed

`cairnctl why` replays the archive over the span and finds the route at every version. Bisecting would be quicker, and would miss a flap, which is what the question is often about. Half a minute of
an ordinary day on the reference network took 1.5 s.

The causes need no search. If every link and switch of the old route and of the new were as before, and the policies too, both would cost what they did, and the rule for ties would
choose the old one again. So the causes are the version's differences that lie on either route.
