# A switch has one timer, and goes by credit

[retried-bursts](retried-bursts.md) goes on from here.

## The problem

A switch kept a TLS session with each of three homes, and sent a report to one of them. A controller's death cost each of its switches a wait and then a handshake. With 120,000 switches and two crashes at each
burst the p99 was [2.8 to 7.7 s](national-drills.md). To hide that, a home could say seven things and a switch three, a call had one of five errands, and scouts looked for other controllers. No seed could replay any of it.

## What was chosen

Each message says all that its answer depends on, as a relayed poll already did. So there is one pair of messages for datagrams, streams and neighbours, and no hello.

| What the session did | What does it now |
|---|---|
| The hello showed the switch's newest certificate, which tells a controller that its disk is old. | A probe names its header, and the controller asks for the rest. The plan's first switches probe every 1.5 s, so there are soon witnesses in a network of any size. |
| TCP repeated a query or a push. | Whatever waits for an answer asks again. Every message says what the switch holds, so a lost push is made up for at the next. |
| The kernel noticed a dead connection. | Probes. The agent's shell has no timer to redial by: it dials when the machine has something to send. |
| Busy, stale, resume, hold and crowded | Credit, in bytes. A count of reports would have let a switch at rest sign 32 KiB of flows ahead of its next link-down. |
| Silent, stalled, hedges and scouts | Standbys, and the timer |

A boot takes four round trips after its keys: the enrolment, the neighbours' keys beside the first report, the second report, and the survey. A link-up takes one on the link and one to the controllers.
Its other end asks nothing unless a tag waits there. A boot's survey now goes to the carrier first, where it went to all three homes.

## The first wait

These are from lab/sim's `TestDelivery`, with 90 switches at the national round trips, over three seeds. Each cell has the p99 and the longest wait in ms, and then the datagrams sent for each report.

| First wait | The leader and its successor crash in a burst | 1% loss | Two carriers withhold receipts |
|---|---|---|---|
| 160 ms | 332, 429; 3.67 | 179, 290; 3.06 | 221, 276; 3.28 |
| **240 ms** | 380, 405; 3.96 | 248, 321; 3.04 | 301, 418; 3.35 |
| 400 ms | 412, 413; 3.11 | 263, 449; 3.02 | 461, 723; 3.36 |

400 ms sends no burst again during a change of leader, but two liars then break the promise. 160 ms looks best here, where CPU is free. A real hurricane's commits take longer than that, so most of it would go twice.
240 ms is the longest of the three that keeps the promise.

## Wrong guesses

- **Whoever gives the first receipt should be the carrier.** That was the old rule, and I kept it. A standby's receipt for a dead carrier then moved the switch, and a controller that had been down for 3 s had 3 of its 15 switches back.
  Sending to a dead carrier costs nothing once the standbys know. So only the timer moves a switch, or a standby's word that a carrier which seemed well has dropped a report.
- **The same timer will do for a table's credit.** A liar can grant just enough for one small report a commit, so I let the timer run on while a table waited. Every message also told all three homes of the backlog. In an honest
  queue a switch then stood in every line, and most grants lay unused for a second. 300 switches that each rewrote 180 KB beside a slow disk took 19 to 23 s, where 4f6cd8d took 6 to 9. A table now stands in one line, and leaves it
  after 1 s, doubling. That took 5 to 11 s, on a busy machine.
- **A backlog can be counted in changes.** Those 180 KB are 60 flows, which never asked for bulk, and went at one a commit.
- **Bulk can be sent again as soon as a link's report.** With very slow disks each report was then submitted 2.5 times, and 731 of a possible 1,000 were saved each second. Having the new carrier skip what another lane shows gave 737, and was
  dropped. Bulk with nothing urgent behind it now waits longer, which gave 817.
- **Changes can wait for a late receipt.** One waited 135 ms behind a slow commit, met a change of leader, and took 502 ms in all. What waits is now signed with the first retry.
- **A port's query needs no standby.** With a dead carrier, a tagged link-up took 760 to 800 ms at its other end. The second query now goes to all homes.
- **A recent receipt shows that a switch can carry its neighbours' polls.** A killed controller used to reset its connections, so all switches knew at once. Now they find out over seconds, and the last ones offered ways, which then
  went round the mesh. With all seven crashed for 10 s on the reference network, relaying was about half of the switches' profile, and the backlog took 15 s on an overloaded machine. A carrier now needs a receipt from after it was asked.
  In a row of 30 switches that cut 2,352 frames to under 300. The drill has not been timed again on an idle machine.

## What it costs

- Every small report is sent three times. In an outage a waiting switch sends three datagrams about every 700 ms, where it used to wait for a word from its homes.
- A carrier that drops reports and is still first with their receipts costs a standby's turn, until the standby says so.
- A switch that has only streams gives one up after 2 s of silence, so a paused controller now costs it a handshake.
- Bulk goes to the carrier alone. A link-down that is signed behind it waits for the timer if that carrier dies: 240 ms, and 1 ms more for each KB.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Where a report goes

A report goes to all three homes at once. The nearest is its *carrier*, which passes it to the other controllers and returns the receipt. The other two *stand by*: each takes
the report up unasked if those before it are dead, behind or drop it. A report of over 4 KiB, which is part of a table, goes to the carrier alone.

The switch has one timer. It runs while the switch waits for a receipt or for [credit](../docs/design/switches.md#overload), and each time that it runs out the next controller becomes the carrier. One that is no home has a turn only once it has answered.
While no controller has credit to give, the homes have one turn each, and then a carrier that answers stays for eight retries. If a whole burst is sent again, as in a change of leader, the new carrier spreads only those reports that the first leaves behind.

A controller that makes up for a late carrier keeps its place for 3 s. That doubles, up to 5 minutes, while the nearest home goes on failing. So most lies cost a wait now and then. A carrier that shows the others reports which it never lets commit can cost each one wait.

| Answer | Meaning |
|---|---|
| Receipt | The report is saved. One that is sent again gets a receipt again. |
| Stale | The controller is not in touch with a quorum. The report may still be saved later. |
| Invalid | The report cannot commit, as this controller sees the plan. |

### At rest

A switch probes each home every 21 s, or every minute if it takes no rules. The plan's first switches do so more often, down to every 1.5 s. A probe measures the distance, keeps a NAT's mapping
open for new rules, and lets the home prove whatever the switch lacks. It also names the switch's newest certificate, from which a controller learns that its disk is old.
A home that misses two probes no longer counts in `Status().Connected`.
