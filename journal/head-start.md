# A head start: restarts at the national size

## The problem

With two crashes every 10 s, a restart must be over in 7 s, or the next two crashes take the quorum. At 3de508a9 the six first votes of a national drill on one machine came after
2.8, 3.6, 6.7, 7.7, 10.7 and 15.4 s. On separate machines with 8 cores each, the folder opened in 1.5 to 2.9 s, and catching up took 1.0 to 1.8 s more.

The logs showed a third part, which no figure counts. **After "voting", each restarted controller fell back to "catching up" up to four times in the next three seconds.** Its votes came too late to count meanwhile.

## The floor

A view of 336 MB lies in a file of up to 600, and takes 570 MB of the arena. Hashing it in sixteen lanes takes 0.25 s of CPU, copying it twice 0.2, and zeroing the pages 0.1 to 0.4. That is 0.1 s on eight cores.
A gap of 5 s is 100,000 reports: 0.6 s of CPU, and 20 MB. Then come a round trip for the probe and one for the blocks in flight. So about 0.5 s, if the files are cached.

On these virtual machines a page that the host has taken back costs 13 µs. The same opening took 0.4 s of the kernel's time in one run, and 2.7 s in the next.

## Opening the folder

A profile of one national folder, of 785 samples:

| Samples | For | Now |
|--:|---|---|
| 216 | decoding and hashing the layers | the same |
| 174 | the plan. 136 were on one core, and half of those grew the slice of services. | Switches and services are decoded on all cores, into slices of the right size. |
| 123 | fresh pages, and reading | the same |
| 107 | finding each stub of a later layer in the tree below, one cache miss after another | a level at a time, with prefetching: about a fifth of that |
| 28 | the switches' positions, on one core | on all, 64 paths at a time |

## Probing and fetching meanwhile

| Option | Verdict |
|---|---|
| Start the replica on a stand-in view | Its limits, its home and its checker all need a plan, and each would gain a state. Not built. |
| Let the log's newest vote answer the probe early | The probe's rule would be written twice. Not built. |
| A `HeadStart` that only collects, and hands over as one event | **Chosen.** It decides nothing. To the replica, the answers and runs are messages that were long on their way. |

It probes every 100 ms, and keeps each peer's newest answer. So an answer is older than before only if that peer has since gone silent, where there used to be none.
It fetches with an ordinary follower that has no view, and so checks certificates, chains and bodies. It blames nobody: a folder on the wrong side of a fork would blame every honest peer, and then not hear their proof.

It also drops all other messages. Before, they filled the sockets, and the replica began by reading seconds of old votes and batches, with its catch-up replies behind them.

**Old answers are safe.** `restart.pml` took all answers in the step of the start. Now each is a step of its own, and the peers go on between them and after them. Every case ends as before.
An answer only has to be later than the start, and `WEAK_NONCE` shows that it must. My first model stopped sorting the peers while it waited for some, and ran out of memory at 23 million states. With the mark sorted along, that case has 11 million.

## The relapses

A head moves only when the newest known certificate's block has been made. A controller that ends its catch-up 30 blocks behind, and makes 300 a second against the others' 200, needs 0.3 s to meet that target.
But catch-up began again once the target was 64 blocks above the *head*, which took 0.17 s, and threw the blocks away. The gap is now counted from the newest block made.

In the simulator, with jobs of up to 8 ms, one seed went from two relapses to none, and its first vote that counted from 972 to 722 ms. In the other seed, which had no relapse, such a vote came after 202 ms before, and not within the second after.
With jobs of up to 16 ms the controller is slower than the cluster, and falls back as it should.

Each new certificate also had a lagging controller ask four peers for *all* blocks above its base. It now asks only down to a block that it holds or has asked for. I expected most of the fetched blocks to go.
They did not (370 to 715 in those runs, against 528 to 676), since most are fetched one by one, as others vote for them, from four peers each. That is the next thing to cut.

## An empty disk

It starts from the founding view, which took 3.4 to 4.2 s on one busy core. The second decoding that looks for unknown fields now runs beside the first, and the records are encoded beside the building of the tree: 2.5 to 2.6 s, two runs each.

The head start now fetches the pieces of a view meanwhile, and hands over its whole follower. At first it also made the view from them. That decoded the plan a second time, and held up the opening: on a crowded machine the
first vote came after 5.9, 8.9 and 9.2 s, against 6.4, 7.5 and 8.7. It now leaves that to the replica, whose founding view most often has the same plan.

## What it gained

The changes were timed together, and not one by one: the machine for benchmarks was free only once. All times are from the start of the process, in s, by the logs. "Voting" is the phase, which comes before the first vote.

**Half of the national size, in the storm.** `gen national --switches 60000 --rate 15000 --seed 7731`, on one 32-core machine, with `--rtt 25,45,60`. Two crash at 5 and at 15 s, one is wiped at 22, and all crash at 30.
The runs are in turn, of bad54a92, which has the script, and of bcf82568, which lacks all of this entry's changes and those of [rarer-chores](rarer-chores.md). The host's stealing fell from run to run, which favours the later one of each pair.

| | Without | With |
|---|---|---|
| CPU that the host withheld | 682, 226, 9 | 421, 11, 1 |
| Until voting, mean of four restarts | 2.57, 1.80, 1.53 | 2.10, 1.06, 0.91 |
| The slowest of them | 3.54, 2.68, 1.90 | 2.58, 1.48, 1.06 |
| From an empty disk | 4.92, 3.50, 3.61 | 4.76, 2.52, 2.06 |
| After all crash, until five take writes | 2.53, 1.85, 1.65 | 2.55, 1.54, 1.38 |

Neither side had a relapse at this size.

**The national folders, with no switches.** All seven start on 14 cores, with four threads each, before the last change for empty disks. Five took writes after 2.88, 2.11 and 3.18 s without the changes, and 1.95, 1.70 and 1.67 with them.
An empty disk voted after 6.3 and 5.9 s (the third was not read), and after 5.7, 8.0 and 5.3.

**The national drill on separate machines**, one run each, with others' changes too. The six first votes came after 1.9, 2.4, 3.0, 3.0, 3.9 and 5.7 s, and nobody relapsed. **So the target of 3 s is missed.**
In the slowest, the log was long because a checkpoint had been under way at the crash, and the next began during the catch-up. The log's limit has been halved since, and that checkpoint waits. Neither has been timed by itself.
A later run, in which all seven crashed, had first votes after 2.2 to 2.3 s and one after 3.9, and commits resumed after 2.4.

## What stands in the way

- **The replay.** On those machines a report takes about 15 µs of CPU to replay, of which a fifth is on one core. A log and a gap of 350,000 reports took over 2 s.
- **Slow checkpoints lengthen the log.** A sync for each 256 KiB gives their disks 30 MB/s, so a whole view takes 12 s. Larger parts would be quicker if the syncs' fixed cost is the cause, and would hold up votes if it is not. I could not measure that there.
- **Reads fail while all seven start**, since nobody listens for readers until the folder is open. Listening early would hold them in the kernel, until the client's own timeout. It would also end the open port's meaning as a sign of a start, so I left it.
- **A cold disk** was never timed. After a real reboot the file of up to 600 MB has to be read.

## Tried and dropped

| Idea | Result |
|---|---|
| Huge pages for Go's heap | Faults fell from 93,000 to 10,000, and a collection took about a fifth less. But the kernel's time rose from 0.5 s to 1.0 to 2.5 s in three runs: the host takes back whole huge pages, and seldom small ones. |
| No collection while opening | A tenth less CPU, and 40 MiB more. Not worth a second setting. |
| Build the keys' tables after the first vote | It was on main for some minutes. The blocks after a catch-up wait for signatures, and a cold key costs three times as much, so I moved it back, without a measurement. The bounds for routes still wait. |
| Read the layers newest first, and skip what is replaced | By the profile it would save a further tenth. Damage in the skipped bytes would go unseen until the last release opened the folder. Not built. |

## After 27 s down

In `grid-with-dc3` the two controllers took 7.5 to 11.9 s to vote. Their peers no longer keep the blocks, so they fetch the view's changes. A [log of the queues](socket-queues.md) showed that they were then level, and idle, for over 4 s.
A controller cannot vote until a fetched view is saved, and [that checkpoint was written with pauses](bugs/fetched-view-saved-slowly.md).

This is c6 on separate machines, in s. Each build ran once, with the seed 61003, on other machines.

| | Opening | Fetching the view | Saving it, beside the last blocks | First vote; c7's |
|---|--:|--:|--:|---|
| 03aeb5ec | 2.2 | 4.1 | 5.5 | 11.4; 11.9 |
| ab3c167b: saved at once, and 16 pieces asked of each peer, not 8 | 1.9 | 2.9 | 0.7 | 5.5; 5.6 |

**Only the saving is on main, so expect about a second more than the last row. The target of 3 s is missed.** The wider window was not tried on narrow lines, and adds to the work of the five that are left.
Promise 4 was broken in both runs, with 689 and 791 ms in the worst 5 s.

On one machine with 50,000 switches, a gap of 16 s was still covered by blocks, so three pairs of runs said nothing of this change. The first votes there came after 1.3 to 2.2 s.

What is left is mostly the fetch, which begins only once the folder is open, since a request lists the pieces that are held.
