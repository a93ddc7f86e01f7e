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

## Details at 0dd39ee7

### Transports and retries

| Messages go by | When |
|---|---|
| Encrypted UDP datagrams | Normally. A link's report takes one, and so does its receipt. |
| A TLS stream, closed after 1 s of idleness, or 2 s with no answer. Each such close in a row doubles that time, up to 16-fold. | For tables, long resyncs, the keys of over 42 neighbours, many rules and relayed polls |
| A TLS stream that stays open to one controller | That answers by TLS, and not by full datagrams. The switch goes back to datagrams as soon as a full one is answered. |
| TLS streams that stay open to the homes | The program sets `Config.Dial` and no `Config.Datagrams`. Use this for a proxy, or a network that bars UDP. A controller's restart then costs each of its switches a handshake. |
| Neighbours | No controller answers |

While it has no receipt or no credit:

| After | The switch sends all that waits to |
|---|---|
| 240 ms, and 1 ms more for each KB under way. That is up to 340 ms if a home is over 30 ms away and no other change waits, and up to 1.5 s more for a table. | its homes, which then all owe the receipt |
| about 500 ms | the next primary and two controllers that are not homes; then all, if none has answered |
| each further 800 ms at most, or 6.4 s while f+1 answer that have a quorum | the next primary, one more home, and each other controller in turn |
| 3 s, if none answers | the same, but only each eighth time. Otherwise it only probes, and at the first answer sends all to its homes. |

In a network of 50,000 switches or more, only the first 1,024 do all that. The others try every controller at each eighth retry. Otherwise they keep to their homes, and after the second retry to one of those that have not answered.
Their timer stops at 16 µs for each switch of the network, 3 s at most, and a receipt stands for their next probe.

A table's report that has gone by f+1 streams goes by another only each 6.4 s. After 3 s, unless the controllers are overloaded, its retries take datagrams and streams in turn.

A controller that is overloaded or has no quorum asks for quiet: no retry or probe for six times as long as its reports take, or 1 ms for each switch that waits, up to 6 s. New reports still go to it, and to a primary the first retry too.
It does unasked what a retry would have had it do, but as a standby gives the receipts only once it has caught up.
A switch also leaves a controller alone for twice as long as its last echo took, if that was over 480 ms.
It keeps to its homes while f+1 controllers ask for quiet. It believes f of them for the first 3 s of a wait, and not for 30 s after another controller has served it instead.

| A switch sees that | It |
|---|---|
| a controller has echoed no probe for 1 s | also sends a probe from a new socket, to every address of the controller's name, and moves to whichever is answered. It repeats that at least every 4 s while it probes. This costs no handshake. With `Config.Datagrams` it keeps the program's socket. |
| no controller answers, or at most f for 3 s | probes one home and one other by TLS at a retry, each in turn. Between such tries it pauses for up to 4 ms times its number in the plan, and at most 30 s; or for 4 to 8 s until it knows its number. |
| controllers answer, and yet it goes without a receipt for 3 s, or without a record for about 1 s. That grows by 1 s for each 4,000 of its number. | sends them a probe that fills a datagram, as its echo does. If three of those are lost while small ones pass, it tries TLS, and counts that controller as out of reach meanwhile. |

A resync asks one controller at a time for a large page, and keeps to the quickest. It asks another only when no byte has come for 1 s, or the page has taken 4 s.

### The window

| Limit | Value |
|---|---|
| Signed reports without a receipt | 32, of which flows may take 24, with about 8,192 flows. A table takes as few as 2,048 if more would only wait, and hold up a link's report. It also begins with about 30 KiB, and then keeps to what is saved in 500 ms and four round trips. |
| One report | 512 observations, 64 link-ups, 32 KiB |
| What one switch may cost a home | about a tenth of a core, with a burst of 100,000 flows. Past that its datagrams are dropped unopened. |
| Relaying | 500 polls and 1 MiB of answers a second on a link; 1,000 polls a second at a switch; 16 MiB that wait there, and 128 KiB for each link |
| What polls may cost a controller | a fifth of a core, and an eighth of that for one relaying switch, or down to a 64th of that eighth as the whole runs out; more are dropped unread |
| News of a plan change that alters their links | 2,000 switches a second from each home, up to four times until the switch confirms it. A switch that speaks meanwhile gets it at once. |
