# Ages in place of two machines' clocks

## The problem

Three bugs had one cause: a time from one machine was held against another's clock. They are [fast-clock-stops-writes](bugs/fast-clock-stops-writes.md),
[boot-clock-holds-cluster-time](bugs/boot-clock-holds-cluster-time.md) and [archive-silence-by-mirrors-clock](bugs/archive-silence-by-mirrors-clock.md).
The first two were stated costs of [earlier](drains-and-clocks.md) [fixes](bugs/backdated-block-commits-late-change.md), which had to stay fixed.

## Is a change overdue?

A voter that sees a block dated five minutes ago may have a fast clock, or a leader that backdates after an outage.

| Option | Verdict |
|---|---|
| Vote anyway once f+1 others have | Not built. It never stalls, but two liars and one slow clock then commit a late change. It took five before. |
| Vote anyway once all others of a quorum have | Not built. Two fast clocks among five still stall. It is unsafe beside the next option, as two delayed voters take an old block for new. |
| **Go by the age of the block that the reader dated the change by** | Chosen. That block was certified before the change was handed in, and any later quorum has an honest controller that made it. |
| **Drop a change that has failed under f+1 leaders** | Chosen too. |

An age is unknown after a restart, and a step forward looks like a suspension. The voter then goes by its clock, as before. If that clock is fast, the voter is needed and a change is under way, no rule of voting is both safe and live.
So the change must go. Batches are put back whole, and voters guess each other's, so the lanes start empty, as they do in a new epoch. `plan apply` then sends a copy that is young.
The simulator's check that no batch is ever left out failed at once, and now allows for this.

The earlier rule read the clock that drains hold back. So if all machines were suspended during a drain, a change still committed late. It now reads the machine's own.
That alone made a step of all clocks during a drain stop writes, which is how the need for dropping was found.

## Is a step an error, or the clock being set?

The two look the same. A clock that boots where it stopped, as on a board with no battery, is not even plainly wrong.

| Option | Verdict |
|---|---|
| Count the step only if the clock began behind the last block | It misses that board. |
| Ask the kernel whether the clock is set | The unit forbids that call, and a wrong time server sets it too. |
| Never hold a step back for a drain from before the start | After one rolling restart a 30-day drain would be unguarded. |
| **Not until the clock has looked right for ten minutes** | Chosen. The wait starts again while the clock is behind the blocks that it found, or further from a drain's end than a drain can last. |

**Cost.** A wrong step of three clocks within ten minutes of their starts can end a drain early. Three that start ahead always could. A drain that a controller saw begin is guarded from the first moment.
A later correction still waits for the last drain, and `status` now says so.

## Every other comparison

| Where | Now |
|---|---|
| An archive's silence, its retirement, and the week of doubt after that | By the controller's clock alone. The archive's dates only order its claims. |
| A version's age at a controller, a mirror or a copy, and their metrics | Counted from the last version that came while it was fresh. Only a process that has never been fresh compares clocks. |
| A stale answer's age at a client | Bounded on both sides by the controllers' ages. With fewer than three in reach, or when a watch's mirror falls silent, a fast clock still overstates it. |
| A draft's expiry | A desk's clock adds at most a minute to the cluster's time and the answer's age. One that was a year ahead made a change good for a year. |
| `drain` refuses if the desk and the cluster differ by a minute | Kept. Nothing says which is wrong, and a drain that is dated by a wrong cluster ends early once that restarts. |
| A recovery order's times, and tokens | Kept. They pass between machines that share nothing but the time of day, and a refusal names the clock. |
| Agents | They compare none. A link's price has a logical clock, a poll may show its certificate instead, and a round trip is by one clock. |
| Alerts | None uses `time()`. |
