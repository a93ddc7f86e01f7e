# Verified reads: a leased poll, and the nearest three at one version

## The problem

A route needs three signatures over the same version, but versions follow each other every few milliseconds, so three
controllers asked for "the newest" rarely agree. Asked one at a time, 2,000 routes a second would also be 6,000 signed
requests and 14,000 freshness requests, at about 200 µs each by the measurements made before the design.

## The choice

A read is two rounds. A poll of all controllers fixes the version: the (f+1)-th highest, which liars can neither invent
nor push below every honest reply. Then three controllers, picked at random from those that have been answering, sign
all the gathered questions at that version. Polls are shared for 15 ms and batches leave every 6 ms while busy, so the
number of requests does not grow with the load.

Rejected on paper:

- **The highest certified version.** It is a few milliseconds newer, but every poll would check certificates, and a liar
  could show a certificate that no honest controller holds yet, which nobody else could then answer for.
- **Matching routes at different versions.** It saves a round, but no one version is then vouched for.
- **Polling in the background.** It shortens each call by a round trip, but the answer is no newer, and an idle client
  would load the cluster.

Poll replies are not signed, since TLS already says who sent them and nobody shows them to a third party.

## Measured

One process served all seven APIs on the `meridian` network, with a link cut every 5 ms; another asked for random routes,
open loop, for 6 s. The machine was oversubscribed two to three times, so the CPU figures are high and rough.

| Load | Round trips | p50 / p99, ms | Cores per controller |
|---|---|---|---|
| 2,000/s from dc1 | 10, 20, 25 | 30 / 44 | 0.15 |
| 2,000/s from dc3 | 10, 20, 25 | 46 / 60 | 0.15 |
| 2,000/s | none | 4 / 9 | 0.19 |
| 10,000/s from dc1 | 10, 20, 25 | 32 / 47 | 0.31 |

## Wrong guesses

- The first gatherer fixed a batch's departure when the batch opened. Thirty-two closed-loop readers then got only 3,900
  routes a second, as they waited out the busy gap after the other batch had already returned. Now a batch leaves as soon
  as nothing is under way.
- Going from 10 ms and 4 ms to 15 ms and 6 ms should cut the requests by about 40%, and was expected to cut the CPU
  nearly as much. No difference showed through the noise. A profile then put 40% of the servers' time in the searches
  themselves, at about three times their cost on a quiet machine.

## Second design: the nearest controller names the version

At 88fc030 the drill's 2,000 routes a second took 37 s of the controllers' 264 s in a 20 s storm, 0.27 of a core each. Under
half of that was searching. By count each controller served about 380 calls a second, 170 of them polls, at over 400 µs a call.

The poll was doing two jobs. It showed freshness, and for that its replies already carried a lease of over 400 ms. It also
chose a recent version, and only that needed repeating every 15 ms. Now the lease covers the first job, and one controller does
the second: it answers at its newest version, and two others are asked for the same. That is still two steps, but the first
is local. Asking the nearest in place of three at random was the larger part of the gain in latency.

| Option | Result |
|---|---|
| Versions carried back on each answer, and the lowest of three taken | Not built. It is one step, but the version is a whole batch and half a round trip older: reckoned at 10 to 19 ms more from a cut to a route. |
| Answers signed for a range of versions | Not built. A repaired link anywhere may change a route, so the range is costly to know. |
| A framed stream of our own | Not built. It would be the cheapest, but it is a second protocol, and the liars and limits all work on HTTP handlers. |
| HTTP/1.1 for the small batches | Kept. It has no serving loop or writer goroutine to cross, and one write each way. It cannot abandon a call without closing the connection, so polls and bulk work stay on HTTP/2. |
| A lead for batches of any size (721b149) | Dropped. With 2,000 callers in a storm it gave 9,200 routes a second. The likely cause is that the lead's patience ran out in the queue, and the work was done again. |

The cost of the calls alone was taken on the `small` network, where searches are trivial, with `--reads 2000` against
`--reads 0`. The variants ran side by side on a machine at a load of 80 to 160, one run each in each of two sets.

| | Cores a controller, above idle | A read's p50, ms |
|---|---|---|
| 88fc030 | 0.12 (second set) | 42, 47 |
| A lead, 10 ms batches, HTTP/2 | 0.094, 0.083 | 23, 27 |
| The same on HTTP/1.1; 12 ms batches in the second set | 0.068, 0.047 | 22, 25 |

In a 12 s storm on the reference network with `--cores 4`, all of the API then took 5.2 s of the seven profiles: 0.06 of a core
each, a third of it searching. Neither figure counts the scheduler's or the collector's share.

A batch used to leave as soon as nothing was under way. With three local controllers that would have been every millisecond
or two. It now leaves early only if as many callers have just come back as were just answered, which is what a closed loop
looks like, and an open one does not.

## Giving way

The first rule was a rest of three times the work after each turn, while commits had a backlog. That left a greedy reader half
a core in a burst, made small reads rest as long as large ones, and did not count a request's own cost, which is spent outside
its turns. Its limits were also for each key, so enough mirrors could take every core. Now there are three paced queues for all
readers together: requests, small work and bulk work. Answers are also encoded without a message for each, to spare the collector.

Two storms of 40 s, with `--cores 3`, had another load around each of their four bursts. The loads ran on the same machine, which
other work kept at a load of about 25 in the first and 60 in the second. Only the first had a lead for large batches.

| Load | Routes a second | The burst's p99, ms | From a block's storing to its first commit, p99 | From the commit at the home to a checked receipt, p99 |
|---|---|---|---|---|
| 16 callers with 256 routes each, at one controller | 32,400; 36,300 | 180; 165 | 73; 48 | 38; 54 |
| None | | 180; 328 | 46; 172 | 79; 48 |
| 2,000 verified callers | 9,200; 14,000 | 233; 200 | 64; 84 | 113; 63 |
| 4 mirrors, started 6 s before | | 291; 148 | 38; 52 | 192; 27 |

No load stands out from the spread of the bursts without one, but that spread is wide. Two more runs were spoilt by a machine
load of 130 to 150. In those the controllers probably had a backlog for most of the time, and the verified callers got only
3,100 and 1,300 routes a second, with calls of up to 7.7 s. Bulk work has no floor but its share, and a client that finds it
late asks more controllers, which adds to the work.

## A test that failed under the race detector

`TestALiarCannotFillAReadersMemory` saw 106 MiB allocated against its limit of 64. There was no race. Its one poll was really
three, as a failed read is tried again, and each read the liar's 4 MiB into a buffer that doubles; the detector's build
allocates more for that. A malformed reply from the only server asked now ends the read. The test is unchanged.

## Facts

Proofs were first specified as one stream per lookup, so that an export could keep its version alive. A stream cannot be
hedged, though, and after a lie in its middle it must be resumed elsewhere. Each page is now its own request, checked and
hedged like any other, and a bounded hold keeps the version. A full CSV export with 2M flows took 3.6 s in the set-up above.

## Whole-network commands

One run each against a quiet reference cluster, on a machine at a load of 60 to 100. The outputs were compared with the old
ones: the same bytes, but for white space in the JSON.

| Command | Before, s and MiB | After | What it was |
|---|---|---|---|
| `audit` | 8.1, 970 | 3.4, 581 | Flows were decoded and sorted on one core, and took 128 bytes and a pointer each. |
| `export csv` | 4.7, 180 | 2.3, 217 | The same decoding. |
| `export rfc8345` | 3.5, 401 | 1.0, 174 | The document was built whole, and then indented. |
| `export graphml` | 2.7, 199 | 1.2, 155 | The XML encoder's reflection. |
| `import` | 4.2, 430 | 3.9, 364 | Reading edges from tokens gained less than hoped: the tokenizer itself is half of the time. |

## Taking turns to lead

With the nearest controller always naming the version, a liar that was nearest could keep every read at the last poll's, up to
300 ms old. In a site of two, both may lie.

| Option | Result |
|---|---|
| The other signers say how far they have come, and a lead that lags is barred | Not built. It changes the schema, needs a threshold, and lets a lying signer bar honest leads. |
| Compare the answer's block time with the reader's clock | Not built. If only liars have led, there is nothing honest to compare with. |
| The f+1 nearest take turns | Kept. One of them is honest, and a client never goes back, so liars hold the version for f batches in a row at most. |

A read takes the lead's round trip and then the farthest other signer's, and the same three sign either way. So turns should cost
nothing while two of the three are local. One 10 s drill each on the `demo` network, with `--rtt 10,20,25` and 1,000 reads a
second, gave a read's p50 and p99 as 19.1 and 37.7 ms before, and 18.2 and 34.6 after. A client that asks less often than every
100 ms gains nothing.

## A stale tag on a starved machine

`TestTwoLiarsChangeNoAnswer` once got a stale answer at a load average of 165. A poll gives the rest 150 ms and a few round trips
after the third reply, and then says that no quorum answered. That is the likely path, and there the client is right: stale means
"not known to be current". The test was wrong to need seven servers to run within that time. The readers' tests now use pipes and
a fake clock (`standin.Simulate`), with the same TLS and HTTP. Two that could only loop until something happened now say exactly
when it must.

## Stale answers that were older than they had to be

The checker's rule for stale answers failed a drill on two starved cores: a reader got version 175 while five sound controllers
had held 206 for half a second. A site had been healed a second before, one controller paused and another wiped.

**The first guess** was a real fault, but not the whole cause. A poll gave the rest only 20 ms more once three replies said
"stale", and the third highest of three or four replies can be a laggard's, or a liar's. A test with two liars and one stale honest
controller got version 1 that way. Always waiting for five replies would slow every read of an outage, when only four may be in
reach. But those four then hold one version. So the poll waits longer, a second, only if it has fewer than five replies and some
are ahead of its choice. A liar can bring that about during an outage, and it then costs each stale read that second. With this
fix the drill still failed, in 3 runs of 12 against 1 of 12.

**The cause** showed once every stale poll was logged: replies such as 288, 288 and 216, and "connection lost" from all three
controllers of the healed site. TCP backs off, so after a cut of 1.5 s a reader's old connections stay silent for 1.5 s more, until
their pings time out. The poll then counted three failures and ended, though a new connection would have worked at once. It now
asks such a controller once more, and the drill passed 24 runs of 24 on the same cores. Shorter pings were not tried: they would close a starved controller's connections in the middle
of an export. So a reader can still be deaf to a healed site for about 1.6 s, and tags its answers stale meanwhile.

## Reads after a power cut

In the drill that cuts the power of all five honest controllers for a second, reads asked from then until about 2 s after commits
resumed ran into their 5 s deadline. Three faults of the client were found by reading, and each was shown on the fake clock:

- A batch that waited for one of the 32 slots grew to 256 questions. That is bulk work, which a controller with a backlog all but
  stops. Such a batch now stops at 64.
- A batch went on for up to three tries after its callers had left, and kept its slot. It now ends with its last caller.
- A read that could no longer get three signatures still waited 3 s for two silent liars.

I took the first for the cause. It is at most a part. One run each on the reference network, with five controllers off from 3 to
4 s and two lying to readers:

| | Machine's load | Commits resumed after, s | Reads that timed out | The slowest reads returned at, s |
|---|---|---|---|---|
| Before | 74 | 1.2 | 1,907 | 9 |
| After | 45 | 0.7 | 1,009 | 9 |

The loads differ, so this shows no gain. In the second run the reads of the first half second came back 3.6 s later on average, and
all that had queued behind them came back together about 2 s after that. That fits connections that die silently and are given up
only after 3 s, followed by a backlog of 6,000 questions on controllers that have no hub labels yet and give way to commits. It
was not traced. The next things to try are the mesh's way with silent connections, and serving the newest batch first.

## Readers that swamp busy controllers

With only two controllers down, reads on 4-core machines sometimes stalled for seconds and ran into their deadline, and nobody knew why. I made it
repeatable: two controllers killed for the whole run, and a burst every 3 s. Then 2,152 reads failed and their p99 was 4,126 ms. With no bursts it was still 2,809.

I took the client for the cause. It was one, but the stalls that the checks had seen fit [cut trunks](route-search.md#cut-trunks) better. The client asks three controllers, and more when one is late. A controller with a backlog gives reads less of its time, so all were late
at once, and the client asked all five for everything. That is two thirds more work just when there is least room, and it keeps them late after the backlog has gone.

The fake clock shows the same, with controllers that can just carry three answers for each question (`TestReadersDoNotSwampBusyControllers`):

| | Answered, of 7,998 | Median wait | Routes computed for a question |
|---|---|---|---|
| Before | 7,691–7,854 | 1.1 s | 4.7–4.8 |
| After | all | 84–93 ms | 3.11 |

| Design | Verdict |
|---|---|
| A longer fixed wait | Not built. Every silent liar would get it, on a healthy cluster too. |
| A wait that follows each controller's own answers | Not built. A slow liar would stretch it. |
| **A wait that follows the third shortest queue** | Kept. A late answer marks a queue at that controller. While three have none, the wait is as before, so two liars cannot lengthen it. |

A queue also counts as distance when the client chooses whom to ask, which moves work off a controller that has just restarted. Small and bulk requests
wait in different lanes at a controller, so each lane has its own mark. The extra wait is at most 1 s.

A second reader found two flaws in that.

- **Liars could stretch the wait after all.** A lying lead names a version that does not exist, the honest controllers wait for it, and so pass for busy. The slowest read went
  from 169 to 248 ms. A wait that is given up for a version that only a lead has named now marks no queue (2778686).
- **A read with a lead stands in two queues in turn.** The test of busy controllers failed once in 300 runs, with a read of over 2 s. Busy reads now skip the lead (aa19e8d), and the slowest of 1,870 runs took 1.43 s.

On real machines the gain is not shown. The hosts were faster on the day that I could try, and the collapse did not come back with either build. To bring it on I left each controller two cores, with two down, 6,000 updates a second
and 1,000 services, and played 5145af1 and f713e01 alternately, without the checker:

| | Reads' p99, ms | Failed reads | Commits' p99, ms |
|---|---|---|---|
| Before | 1,673, 2,021, 1,666 | 0 | 261, 293, 341 |
| After | 1,657, 1,750, 1,403 | 0 | 381, 357, 241 |

Those waits are the controllers' own, which no client can shorten: they give way to commits, and their searches were not yet mended. The same runs show no gain for [the collector's threads](collector-threads.md) either.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Old versions

Controllers keep an old version for about 5 seconds, 2 in a storm, and less under the heaviest load. For anything older, hold it, or ask a mirror
with an [archive](../docs/operating/mirror.md#the-archive).

A read that names no version does not depend on that. Each controller keeps the last version of every half second for 3 s, and answers from the next of those if a question has waited so long that its version has gone.

`Client.Hold` has the controllers keep a version for a minute after its last use, and ten minutes at most. They keep 4 versions for one key and 8 in all,
and past that `Hold` fails, unless it is the key's only one. A `Hold` that fails or is interrupted holds nothing. Pair each one that succeeds with a `Client.Release`, and the version goes at the last release.

A single long read, such as `Network` or `Routes`, needs no `Hold`. Where there is room, it holds its version until it ends.

### The client package

```go
c, err := client.Open("client.toml")
if err != nil {
	return err
}
defer c.Close()
route, err := c.Route(ctx, "ams-e1", "fra-e7") // route.Found, .Cost, .Path, .Ports, .Version, .Stale
```

[examples/router](../examples/router/main.go) is a whole program, and `go doc ./client` lists every call. A read takes options:
`client.At(version)`, `client.AtLeast(version)`, `client.Linearizable()` and `client.From(controller)`.

**What it checks.** A switch, link or flow comes with a Merkle proof, which ties it to the version's certificate. So does the
answer that there is none (`ErrNotFound`). A route is not stored in the view but computed from it, so three controllers must
sign the same answer, and one of those is honest. If no answer can be verified the error is `ErrUnavailable`. `WithAlarm` tells you of each lie that the client has worked round.

If too few controllers are in reach to sign a route, the client fetches the switches and links with their proofs, and computes it
itself. It stops fetching if enough controllers return meanwhile, and otherwise keeps that network until the cluster is fresh again. On the reference network, with the controllers on the same machine, such a `cairnctl route` took 0.7 to 0.8 s and 140 MiB.

**Share one `Client`** among all goroutines. It gathers their route questions for up to 12 ms, and has up to 64 answered under one
signature. A lone question does not wait, and neither do callers who ask in a loop. If 32 batches are already under way, further questions
queue in batches of 64. `Routes` asks for any number of routes at one version, and goes on for as long as the controllers answer 256 of them every 10 s.

**Whom it asks.** It asks the nearest controllers, spreads heavy reads over all of them, and asks others when one fails, disagrees or is
late. A late controller goes to the back of its list for a second, and a liar for a minute. While fewer than three answer in time, it
asks three at once, and waits up to a second longer before it asks more. A connection that dies silently is given up within about a second. When the operators replace a controller, the client follows, and
rewrites its trust file.

## Details at 0dd39ee7

### What a request counts as

A controller is *pressed* while it has a backlog of reports, and for 30 ms after. Small work then gets 0.7 of a core, or 1 once it has waited for 200 ms. Against a reader's rate, a plain fact counts once more for each 512 bytes, a proof for each 8 KiB, and a large request for each KiB.
Among its requests in progress, a proof, switch or page of flows counts as 4, a plan change as 64, and each 8 KiB of a request as one more. Long reads may pin one version past the limit, and wait up to ten minutes for room.
