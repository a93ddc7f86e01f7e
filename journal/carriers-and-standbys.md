# The controller's side of delivery, with no sessions

The waste in a change of leader is mended in [retried-bursts](retried-bursts.md).

## The problem

With 120,000 switches and two crashes at each burst the p99 was 2.8 to 7.7 s ([national-drills](national-drills.md)). A death destroyed up to 60,000 TLS sessions, and the survivors had to tell thousands of switches
to send their reports again. Seven kinds of hint and six limiters tried to hide that, and no seed could replay them.

`controller/delivery` now decides, and is pure. `controller/gateway` only moves bytes. Of the options below **only the chosen one was built**; the others were turned down by reasoning, and have no figures.

## Standbys

| When does a standby submit a report? | |
|---|---|
| Always | Three times the lanes' load. [homes](homes.md) measured that for the old transport. |
| When it has not committed in time | Commits are slowest in a burst and in a change of leader, so all would be copied just then. |
| When no lane has shown it in time | A full lane looks like a carrier that drops. |
| **That, with room for only 900; and with no limit when all before it are unable** | Chosen. 900 covers all that one carrier drops in a storm. |

A standby keeps no state by switch for this. It has one queue in order of arrival, and a cursor for each place in the order. It keeps a report after its commit too, since a carrier can die between the commit and the receipt, before anyone calls it silent.
It takes up a dead carrier's reports even if a lane has shown them, because a change of leader may drop that lane.

In the simulator, at round trips of 25, 45 and 60 ms, `TestDelivery` holds every change to 500 ms under two crashes, pauses, cuts or lying carriers. That is with 90 switches and free CPU.

**A waste that is left.** In a change of leader the switch's timer fires at 240 ms, and the next carrier submits what a live lane already shows: 1.36 submissions for each report. It could just owe the receipt, but a liar that shows a
report and lets it lapse would then cost two waits. Not tried.

## Credit

A switch at rest has 4 KiB, and a carrier takes whatever comes, so no burst meets a gate. The old gate let 1,200 to 3,000 reports in for each commit. A home's room grew from 10,000 reports to 40,000, with each switch's share as it was.

The window that tells a lasting overload from a burst still goes by the quickest report of an interval. Two things changed. Its target was a quarter of the promise, 125 ms, which a healthy national commit nearly takes; it now allows three round trips.
And it takes two slow intervals, since a change of leader makes one.

**A wrong guess.** At first a grant kept its room until it was used or a second had passed, and every controller that saw a backlog granted it. But a switch overestimates its backlog, and sends it to its standbys too. So the room for tables was mostly held for
bytes that never came. I went looking because the reference network took 34 and 40 s to load on a busy machine, where earlier drills took about 10. A grant now ends with the first message that has no backlog, and a standby grants nothing (`TestNoRoomIsKeptForWhatWillNotCome`).
That made the room count in full, and two of the simulator's tests failed. With 512 KiB, link-downs waited 605 ms behind tables on slow disks; with 256 KiB, 446, and the tables took no longer. But very slow disks then
saved 715 reports a second, down from 817. Shrinking the tables' room with the window gave 800 and 446 ms. Counting a table's small reports as bulk gave 801 and 333 ms, and is kept. Both together gave no more.
Each switch also makes more handshakes at its boot than it did, and the two causes were not timed apart.

## Sockets and handshakes

Linux's default limit gives a socket room for about 500 reports. Refusing to start would be safe, but the controller instead opens up to 64 sockets on one port, until they hold a burst. That needs senders with many addresses, which real switches have.

One limiter replaces six. The newest caller still goes first, since in a crowd the oldest are about to give up. A waiting caller now holds a goroutine, which is affordable because a restart no longer brings any.

## Figures

Single runs of the reference network, before the fix to grants, with all controllers and switches on 11 cores of a machine whose other cores were overloaded. Neither lost an update or broke a rule.

| Drill | Result | The simulated switches' lag at p99 |
|---|---|---|
| `storm+crashes` | p99 369 ms, worst 5 s 382 | 72 ms |
| `long-outage` | drained in 2.6 s. The aim of 1 s is **missed** there; the simulator takes 0.7 to 0.8 s. | 344 ms |

The fix to grants did not cure either. One more run of that outage, profiled, loaded in 32 s with no idle core, and drained in 3.2 s with the switches 487 ms late. It had 114,000 TCP connections and 3.7 million datagrams in all, and no buffer overflowed.
Two leaders were deposed during the load, and one a second into the drain. None of that is traced.

No national drill was played for this entry.

## What is left

- A lane's window is about 2,500 reports. 29,000 at one home, with two others dead, are all taken, and need 1.1 s in the simulator: [promise-4-missed](bugs/promise-4-missed.md).
- The core costs the loop nothing for single reports, but `replica/home` still does its own bookkeeping there, and the list of what a lane has shown is made there.
- Nothing lets a link-down overtake inside a home. Credit keeps that queue short, except in the first 300 ms or so of an overload.
- A controller does not check that a switch keeps to its credit. A stolen key is bounded by its tenth of a core and its share of the home, as before.

## As built

These are the details and figures of the design as it stood at 47547c68.

### A home that drops reports

A switch sends each small report to [f+1 homes](../docs/design/switches.md#where-a-report-goes), and names their order. The first carries it. The others are standbys, which hold its bytes unverified for two promises.

A turn is an eighth of the promise, plus the round trip to a quorum up to as much again: 62 to 125 ms. A liar can show a report and then have a rival batch take its place, or withhold the receipt.
The switch's own timer then moves it to another carrier.

### Overload

No change is dropped when switches have more to say than the cluster can commit. Changes wait, and lost links are signed first. They do not overtake other reports at a controller that is out of CPU.

Each answer of a controller grants *credit*: how many bytes of reports the switch may have with no receipt. A switch at rest has 4 KiB, so it signs a change at once, and a burst goes in whole.
In a lasting overload the carrier grants none, and calls the switches in turn as it has room. Commits that take up to five of the plan's round trips are no overload. A switch with a table to report asks for more.

While a switch has no credit, or a receipt is over 100 ms late, its changes wait unsigned and merge: a newer state of a port or flow replaces the older. So a slow cluster gets fewer and fuller reports.
A link-down needs no credit. It is signed at once unless two are under way, along with the other changes to links and up to 16 of flows. Boots and heartbeats need none either. Outside an overload, no link waits for credit that flows have used.

A liar gains nothing by granting too little, since the [timer](../docs/design/switches.md#where-a-report-goes) moves the switch on to the next carrier. A table that has waited for 1 s asks the next controller, and waits twice as long there.

## Details at 0dd39ee7

### When a standby acts

A standby's *turn* is 62 to 125 ms. A report is *overtaken* once it has waited longer than the standby's own reports do: twice as long if those take 250 ms, and at most four times.

| A standby sees that | It |
|---|---|
| every home before it is silent, banned, not voting, or has been behind for half a promise | takes up all their reports at once, and gives the receipts of those that were just saved |
| no lane has shown the report after a turn for each working home before it | takes it up, but only about 900 such reports at a time, and only overtaken ones while more than f lanes lag or its own reports are late |
| a lane has shown the report | leaves it alone, unless the switch has sent it again and it is overtaken |

### Credit

- A home grants 4 KiB to each switch while it carries under 1 MiB of small reports.
- That room shrinks, to 64 KiB at least, while even the quickest report waits in a queue.
- Tables share 256 KiB more.
- Past either, switches get turns in the order that they asked.
