# Relaying for a switch that reaches no controller

## The problem

A switch's only way to the controllers was the management network. Two trials on the released programs showed the cost. A link was cut between two switches that had lost it, and a linearizable route
crossed that link for 88 s. A policy was certified while a path's two switches had lost it, and 20 of 20 packets still missed the firewall 30 s later. In both, a neighbour that the controllers heard was
exchanging keep-alives with them ten times a second. The journal had called the first inherent: "nobody who could report the cut is heard".

## Options

Only the last was built. The others were weighed on paper, so they have no numbers.

| Option | Why not |
|---|---|
| A neighbour reports that the switch is cut off, and the view marks it absent | One stolen key could then move routes off any neighbour. It would not say which link is cut, nor bring any rule. |
| A switch with no controller drops its services after a while | An outage of the management network would stop all traffic. |
| Tunnel the switch's TLS over the links | It keeps every handshake and hint, needs sessions at each hop, and is tied to a transport that is due to be replaced. |
| A guest session at the controller, which pushes receipts and rules to the carrier | It is quicker by up to one poll. But the controller must then remember the way back. Whoever replays a signed hello steals that way, a counter against replays must outlast the agent, and keying sessions by their way lets a liar invent enough ways to fill the table. |
| **Signed polls, answered from the latest version** | Chosen. |

An answer follows the path that its own poll gathered, so no table exists to be poisoned or filled. A replay costs its carrier's allowance, and submits only reports that the switch did sign. The whole poll is signed, and
is verified first. That matters because a home gives a report its place before checking its signature, on TLS's word: a forged report from a carrier would have displaced the true one, and been blamed on the switch.
The controller's side is one call, `poll.Desk.Answer`, which any transport can make.

The price is polling. An idle switch that takes rules sends two polls a second, and new rules wait up to 500 ms. A controller keeps the last second of sealed rounds, and only while someone polls.

## Details that came from trying to break it

- **Loss is mended at each hop.** A decision can have 400 frames of 440 bytes. At 1% loss on each of 30 links, none would ever arrive whole.
- **Polls and answers have a stream each.** In the first draft they shared one. A lying carrier at one end of a ring could then send answers of 1 MiB into the queue by which link-downs leave for the other end.
- **Polls that have come further leave some of a link's allowance.** Each honest hop lengthens a path, so a liar cannot pass for nearer than it is, and its flood starves no switch between it and the carrier.
  The first limit, 200 polls a second, then starved the far end of an honest row of 128, which sends 256. It is now 500.
- **A switch uses every way in turn,** since a liar would claim the shortest. The switches that hand a poll on do take the shortest, but for one poll in four.
- **The wait for an answer doubles only from the third miss.** Two of a carrier's three homes may lie. With doubling from the first, and 500 ms to start with, a change took 4.1 s past two such homes.

## No storm

A carrier needs a receipt that is under 12 s old, and renews it by a heartbeat only while it is asked for a way. I first meant to have carriers stop after unanswered polls, but that allows about as many polls as the senders' own backing off.
At first any newer record counted, but a stale home has one of those too, and polls went on into an outage.
With 30 switches in a row, on the fake clock, each with a change to report:

| Controllers dead | Polls that reach one | Frames in the first 20 s | In the next 160 s |
|--:|--:|--:|--:|
| 2 | 0 | 0 | 0 |
| 5 or 7 | 0 | 232 | 580 |

Keep-alives are 92,800 frames in those 160 s. When the controllers return, the first switches to connect would carry for all the rest, so each waits for a time that grows with its number. A controller also spends at most a fifth of a core on polls.
That return was not tried at 120,000 switches.

## Measured

Seven real controllers and 32 real agents, with cables in memory, on three cores, once. A row of 30 switches lost the management network, and a link in its middle was cut at the same moment.

| Event | Time |
|---|--:|
| The route leaves that link | 1.3 s |
| It leaves or returns to a link, once the switches poll | 43 to 62 ms, in four trials |
| The middle switch's 5,000 new flows of 256 bytes are saved | 7.5 s |
| Its agent restarts, and has surveyed them | 6.7 s |

## What is left

- A carrier reads what it carries, and can repeat a poll to read the same page again later. Sealing answers to the switch's key would end that.
- Relayed reports pass the gateway's gate by, and are bounded only by that fifth of a core and the home's room.
- A switch with f+1 connections never polls, since one of those is honest. If all three of its homes are stale while other controllers have a quorum, which needs nine controllers or an odd placement, only its scouts help.

The tests are in `internal/switches/relay`, `internal/controller/poll`, `reporter/relaying_test.go` and `agent/relay_test.go`.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Through the neighbours

A switch that loses the management network is still served, over its links. It signs a *poll*, which holds its unsaved reports and says
what it knows. Neighbours hand that on, across up to 128 links, until one has a controller. The answer brings back receipts, changes of the plan and of the controllers,
and rules. So a cut between two such switches is in the view in about 1.5 s, and a new policy reaches them. Nothing has to be configured.
An idle switch finds that it is cut off at its [next probe](../docs/design/switches.md), within 7 s or, if it takes no rules, 20 s. It carries nothing for its neighbours meanwhile, nor for 3 s after an outage in which none of them had a way.

So polls stop within 12 s when the controllers lose their quorum, and are few while a large network boots. A switch with no way asks its neighbours for one every 16 s.

The neighbours are not trusted. A poll is checked against its switch's key before anything in it is used, and an answer holds only proofs. A neighbour can read, delay, drop and repeat both. Polls therefore take
turns among the links that offer a way and among the carrier's homes, and one in four may stray from the shortest way. One that floods can spoil the way for switches that share its carrier and are no nearer to it.
A flood through a hundred carriers or more also costs other switches some of their polls. A neighbour that repeats an old poll can make a switch count as relayed.

The agent logs `ErrRelayed`, the controllers log the switch's name, and `CairnRelayedSwitches` opens a ticket after 5 minutes.

## Details at 0dd39ee7

### When a switch polls

| A switch | When |
|---|---|
| starts to poll | no controller has answered for 1 s, or for 5 s at its start; or at most f answer, and it has waited 5 s for a receipt |
| polls | at each report; every 100 ms while it waits, and for 2 s after new rules; otherwise every 500 ms, or every 4 s if it takes no rules. A link whose polls go unanswered gets them less often, down to one in 8 s. |
| stops | a controller serves it again |
| carries its neighbours' polls to a controller | it has had a receipt since it was first asked and in the last 12 s, for which it sends heartbeats, and has not been cut off for 1 s for each 2,000 of its number in the plan, up to a minute |

A poll is signed by its switch. Its reports and queries are in a NaCl secret box, whose key is boxed for the X25519 form of each controller's key. The rest is open, so a controller that the switch does not know yet can still tell it of the new membership. The answer is a NaCl box for a key in the poll. See switch.proto.
