# The drill harness

## The problem

A drill must time every update from its scheduled moment to its switch's verified receipt, say which updates were lost,
and leave enough for an independent checker. It shares the machine with seven controllers, and the same code has to run
on separate machines with no channel for commands.

## Counting updates: after the run, from the signed bytes

Two ways were open.

1. **Tags.** The agent can carry a tag with each change and hand it back when the change is certified. The harness would
   then keep a table of open updates, and a link-up between two processes would need the first of two callbacks.
2. **Afterwards.** Record only what was signed and which receipts came, and match updates to the reports of the final log
   when the run is over.

Only the second was built, so there are no numbers for the first. The reason was trust, not speed: with tags, `lost: 0`
would mean that the agent believes it lost nothing. It also removed all bookkeeping from the running switches.

The matching is the subtle part (`lab/ledger`). Matching by time alone is wrong, because a report of the older state can
be signed just after a newer event. So an observation carries the newest open update that asked for that same state, and
all before it. The second trap is the update that needs no report at all: a flow added and removed before anything was
signed. Left open, it would be "carried" by some report seconds later and spoil the tail. Such an update is timed to the
receipt of what the switch last signed, unless a contrary report turns up within a second.

That second is a guess. It can flatter one case: a link that must shake hands again at an unchanged cost, and takes over a
second to, is counted as needing nothing. The view is right throughout in that case.

Random schedules on 14 switches, with flaps 0 to 30 ms apart, reboots after 0 or 10 ms, repeated events and costs below
the floor, gave no lost update in four seeds of about 850 updates, and the checker agreed with the final state.

## Physics once, at `prepare`

Each process could follow the whole network to know when a neighbour's death darkens a port. Instead `prepare` plays the
schedule once and writes each process only its own steps. A process then reads no CSV and holds no other switch's key, and
one process for each switch costs little.

Light returns to both ends of a fibre at one instant, but two processes wake for that instant at different times. The first
handshake frame could meet a port that is still dark, and the retry would land in the tail as if it were the product's.
So a frame that finds its port dark first makes the process play whatever is due. This was designed in, not found by
measuring.

## What the history leaves out

Whole blocks from seven controllers were estimated at 1.7 GB a run, written to the disk whose syncs are being measured. A
block is therefore recorded by its entries' ids; the bytes are in the switches' own records, which is where a checker
should look for them anyway. Receipts keep position, hash, version and root, and each certificate is kept once a process.
The Merkle paths are dropped. A 20 s storm with its load still came to 489 MB.

A block's record is written before the controller votes, and not when it commits. Otherwise killing all seven at once could
leave a certified block in nobody's record. The recorder was about 1% of a controller's CPU profile. How long its `write`
ever blocks the controller's loop has not been measured.

## Supervisors that do not talk

Liars must know each other, an isolated group must know its members, and `leader` must mean one controller. Every
supervisor follows the whole schedule and acts only on its own controllers. On one machine a single supervisor has them
all and knows their terms exactly. On separate machines each asks for statuses 80 ms ahead, so two can disagree if the
leader changes just then. The history records whom a fault really hit, so the figures stay true.

## The first full-size runs

All on one shared 32-core machine with `--rtt 10,20,25`, while other work kept its load average between 60 and 110. They
show that everything fits together, and what starvation does. They are not the product's speed.

| Commit | Storm | Certified, excused, lost | p50 / p99, ms | Leader changes | Load, s | Note |
|---|---|---|---|---|---|---|
| 6ef03cd | 20 s | 100,000, 0, 0 | 59 / 532 | 1 | 79 | |
| 47af300 | 6 s | 30,000, 0, 0 | 44 / 374 | 0 | 27 | |
| 2176188 | 120 s | 599,999, 1, 0 | 69 / 3,440 | 27 | 33 | at its worst the controllers got 5.6 of the 11 cores that they used otherwise |
| f4e5d7a | 120 s | 600,000, 0, 0 | 39 / 934 | 17 | 47 | at raised priority |

The first guess was that the tail was all starvation. Raising the priority showed that it was not: all but one of the leader
changes came within about a second of a burst. The switches had signed all 4,000 reports after 40 ms, and the first large
block was stored only after 140 ms, past the leader's deadline.

The load showed a congestion collapse. Homes that turned stale refused reports, switches kept sending them again, and up to
200,000 sends a second kept the homes stale for 20 s. Both findings came from tabulating the history by time, not from
profiles.

The lab's controllers at first ran without the real server's heap tuning. Peak memory was 1,549 MiB in the run before it
was added, and 1,012 MiB in the run after.

## Offering 50,000 updates a second

One 8 s run of `peak` at e82bdf2, at raised priority on the same busy machine. All 400,000 updates were played, the latest
235 ms late, by switches and readers that used 8.7 cores. All were certified, but the cluster did not hold the rate: the
median wait was 5.7 s, and the backlog took 13 s to drain, with 5.7 updates to a report. Two thirds of the switches' CPU was
inside the agent, where verifying handshakes was the largest item at 16%; the delay line's writes were 7%. Since held-back
updates share reports, the run does not show what the harness would cost at 50,000 reports a second.

## Shared connections

Ten times the network needs 51,000 connections to each controller, and a process may be held to 20,000 open files. A
shared TLS session would have changed what identifies a switch, in the product. So the lab multiplexes below TLS instead,
and each switch keeps its own session. That saves files and ports, and no memory. It has run only on small networks.

## One command for each machine

The script that drove separate machines had never been in the repo, and it had spoiled figures three ways: storms began before their loads had ended, exports were cut off, and
clocks drifted 125 ms apart unseen. `lab/apart` replaces it.

- **Fixed times for every step** were the old way. Each had to allow for the slowest case, and still failed at ten times the network. Now only time 0 is a time. Every other step waits for a
  file on the machine that does the step before it.
- **It calls `cairn-lab` as a program**, and is not a command of it, so that one driver plays old and new builds in turn, back to e82bdf2.
- **It measures skew and does not mend it.** Steering a clock is a time service's job. With chrony polling twice a second the ten machines measured 0.7 to 0.9 ms apart.
- The guard on the load fired on its second run: e82bdf2 took 45 s to load, where 25 were allowed.
