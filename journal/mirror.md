# The mirror: following without a vote

**The problem.** Plain HTTP clients and the console cannot check proofs, and a controller's answer may be a lie. They need a
server that checks for them. It must not be stalled or misled by two controllers, must not cost the commits anything, and its
stale tag must mean what a controller's does.

All figures are from one 32-core machine that other work kept at a load average of 40 to 130. They show orders of size only.

## How blocks reach it

| Option | Verdict |
|---|---|
| Join the controllers' mesh as a listener | Not built. It puts outsiders on the queues that carry votes. |
| A stream of blocks from one controller | Not built at first; see local-copy.md. It needs its own rules for a slow source, which the catch-up has already. |
| Feed mirrors from the readers' ring of versions | Not built. The ring drops closing blocks, and keeps 5 s. |
| The catch-up's own requests, over the API | Built. The mirror polls each controller for a certificate, and runs the same follower as a lagging controller. |

Each controller has a second catch-up server for mirrors, so they use none of its peers' allowance. The commit loop appends to
a list and only tries the server's lock. A run was capped at 1,024 blocks, because a proof of a version carries at most that
many headers, and an archive must be able to prove every version in it.

Commit latency at 5,000 updates a second on a tenth of the network, in phases of 10 s, with each controller on 3 cores:

| Beside the storm | Median, ms | p99, ms |
|---|---|---|
| no mirror, 6 phases | 27 to 40 | 61, 67, 67, 70, 132, 186 |
| 6 mirrors, 2 phases | 33 | 69, 77 |
| 50 connections to each controller, asking for the last 400 blocks without pause, 3 phases | 29 to 48 | 65, 98, 238 |

The greedy connections got 30 MB/s from each controller, which is the limit for one key. The machine's noise is as large as any
effect, so this shows no collapse and nothing finer. Two earlier tries were worthless. With 16 mirrors and no pinning, p99 rose
to 430-840 ms from 150-275 while the controllers' CPU time stayed level or fell, which points to mirrors taking the machine's
cores. Then the greedy connections shared the measuring client's key, and used up its allowance.

## Fresh, exactly

A flag would stretch the promise: a controller may say "fresh" with 1 ms of its 500 left, and a mirror would repeat that until
its next poll. The client had the same fault, as it shared a poll for 15 ms. Now a controller says how long it has left, and the
asker counts that from when it *sent* the question. The mirror keeps these leases by version, and takes the (f+1)-th latest
among those for versions that it holds. The client polls again if the lease ran out before the read began.

## Every version, replayed once

The catch-up hashes a run once, but a watch must resume from any version. Merging a run's changes would not do: a link that went
down and up within it would stay down for a watcher who started in between. The first build replayed each run a second time,
block by block. At full size in a storm it used 0.59 of a core, and 0.52 once the catch-up kept each view itself, so the second
replay mattered less than I guessed. It holds about 600 MB, and its newest version was 50 to 70 ms old. A new mirror was fresh
0.8 to 1.0 s after it started in mid-storm, and six at once took 1.2 to 6.5 s.

An archiving mirror falls behind during the first load of 2M flows, by over 20 s at the end. It lost no block in either run,
but a slower one would leap.

## The archive

The controllers' log has no random access and is built to be trimmed, so the archive has its own files. It never writes over a
byte: each start opens a new log, so damage in the middle cannot be mistaken for a torn tail and cut off.

A link's history could be worked out from the reports alone, but that would show superseded statements as changes, and miss
drains and plan changes. So each frame stores the links as they changed, with an index of 4 bytes a port. A storm writes about
1.1 MB of log a second. A history over half a minute of storm and the first load took 41 to 54 ms.

A past version first took 8.6 s, near the client's limit of 10 s. The replay hashed the tree after each frame. Hashing once
for 32 MB of blocks gave 2.7 s in the next run, though not at the same place in the log. The limit for a mirror is now 30 s.

Blocks that a recovery gave up stay in the archive with true certificates. The mirror refuses to serve them.

## As built

These are the details and figures of the design as it stood at 47547c68.

### What it checks

The mirror asks every controller for its newest certificate 20 times a second. The nearest controller also sends it each block as that becomes final.
If that controller is more than 40 ms behind what the others have shown, the mirror fetches the block elsewhere, and turns to the next nearest.
Readers get a version once three controllers have called it fresh, which the three nearest say at once, or else after 500 ms. So [a crash hides no fresh answer](../docs/guarantees.md#after-a-crash).

| It takes | Only if |
|---|---|
| a version to aim for | five controllers have signed its certificate |
| blocks | they lead from the mirror's own newest block to a certificate, or to the block that a recovery's order names, and applying them gives the certified root |
| a piece of a view | it hashes to its place under the certified root |
| a new list of controllers | the old list certified it, or the operators signed a recovery and the new list has certified a block. The mirror then rewrites its trust file. |
| that its version is fresh | three controllers say so of that version or an older one, and for no longer than they would |

It does not check the switches' signatures again, since the honest controllers among a certificate's signers have done so. A controller that is
slow, silent or false is passed over, and a false one is logged and counted.

## Details at 0dd39ee7

### What a controller gives to mirrors

| On each controller | Limit |
|---|---|
| Questions for the newest certificate | 640 a second, key by key in rotation. Past 32 mirrors each asks less often, and notices a late controller later. |
| Bytes sent | 64 MiB a second, and 32 for one key. A message counts as 16 KiB at least, so past about 20 mirrors on one controller, each gets its blocks in larger batches. |
| Mirrors that fetch blocks | 256, and 128 with one key |
| Mirrors that fetch a whole view at once | 4, and 2 with one key |

A mirror indexes the services' rules as a controller does, and needs as much memory for that. A search of a service's history holds one more view. A search fails if the mirror gives no sign of life for 10 s.
A mirror refuses an archive that another is using, or that is another cluster's, and notices within a second if a log is deleted, replaced or put back.
A controller that cannot know the archives, as after a restore, keeps as much of the log as fits their room for a week.
