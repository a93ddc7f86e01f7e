# Bursts, and how much a leader keeps in flight

This was part of the ordering up to 3a5b58a. [Lanes](lanes.md) replaced it.

## The problem

The first storm on separate machines (seven of 4 cores, real delays between sites, full network) had a
p99 of 394 ms, and every burst of 4,000 reports deposed the leader. The first ten seconds of each load
saw 11 leader changes. Nobody was lying. On a machine that was short of CPU it was worse: one change led
to seven more, each new leader inheriting the backlog and missing the deadline with its first window.

A trace of each turn of the loop, on the leader and on a voter, showed one burst:

| ms | |
|---|---|
| 0-40 | 1,700 reports arrive at each home |
| 40-100 | the leader has them all, and has proposed them in six blocks |
| 60-175 | the voter applies those blocks, at 20 µs a report, with its cores full of socket work |
| 50-100 | the homes, not having checked those blocks yet, escalate almost the whole burst |
| 180 | the first clocks pass 100 ms, and the complaints go out |

So the leader had done its job by 100 ms, and was deposed for the voters' own queue.

## What changed in the timing

1. **Clocks start at a metered rate.** "At most K at once" had let 1,400 clocks start in one instant,
   which made the deadline cover the whole burst. They now start at twice the promised rate, which gives
   the same guarantee against throttling.
2. **An entry that is in a block gets 2T** while the leader is certifying at least the promised rate
   for this controller alone. A steady storm never meets that condition, since a home sees 3/7 of it.
3. **Blocks are applied off the loop**, so votes and pings no longer wait 10 to 25 ms behind one.

## What was still wrong on slow machines

Later runs, on the same machines with about half the CPU to spare, went on deposing honest leaders.
The log's reason for each complaint found four more causes.

- **Busy was judged from the home's own share.** Once a report went to one home, that share was a
  seventh, and the 2T rule never applied. With 13 controllers each burst deposed f+1 leaders in a row
  (p99 800-850 ms). Busy is now judged from all that the leader proposes. Each switch counts for 832 work
  at most in two deadlines, so it takes about fifty stolen keys to fake; a busy leader gets 3T. This
  replaces option 3 of escalation.md, and keeps its idea.
- **The longer deadline snapped back** 2T after the burst was proposed. It now stays with the entry.
- **A new leader's clocks started with the term.** Four controllers complained 101 to 106 ms into an
  honest leader's term. Clocks now start T/2 in.
- **A slow voter took itself for stuck**, began a catch-up, and dropped its peers' batches meanwhile.

Letting the window aim at 1.5T, since a busy leader has 3T, failed the simulator's overload test: an
overdue entry can wait three rounds. It stays at T.

A machine that cannot certify 1.5 times the promised rate never looks busy, and still deposes leaders
until the deadline has doubled. So does the first second of a load, when handshakes take the CPU.
That was mended later; see [escalation.md](escalation.md#whose-time-is-it).

## The window: three tries

| Window | Commit | 25,000/s offered on 4-core machines | Simulated slow disk, 3 times capacity |
|---|---|---|---|
| Fixed, 98,000 work in blocks of 32,000 | e0a3fb4 | not run; the load took 30.6 s | not run |
| Shrinks when a block takes T/3 longer than the term's quickest; floor 16,000 | ba8462f | p50 3.8-4.8 s; the load took 16 s | passes |
| What the leader itself applies in ¾ T | f7b40cb | p50 2.6 s; at 15,000/s, 0.47 s against 2.3 s | fails: two leader changes |
| Shrinks only when a block takes longer than T; floor 32,000 | fba95a4 | see docs/performance.md | passes |

The second was TCP Vegas, and failed as Vegas does on a path that others congest. The machines' virtual
network was saturated by switches' packets, so votes took 160 ms whatever the window. The window fell to
its floor, 150 reports a block, with 7,800 waiting; the switches then sent everything again.

The third was a wrong guess: that applying is the only queue that the window controls. The simulator's
overload test makes the disk the bottleneck, and failed at once. That commit was landed with the test
failing, by a command line that did not stop on the failure, and was replaced three minutes later.

The fourth keeps latency as the signal, since it sees every bottleneck, but aims only at what matters:
staying inside the deadline. Under congestion the deadline itself grows, and the window with it.

## Block interval

3 ms at first, then 5 ms. Each block costs every controller 12 votes in and 12 out whatever it holds,
and on a virtual network each of those packets is dearer than a signature. The longer interval adds 1 ms
to the median.

It then became adaptive, up to 15 ms, as the load or the time to certify a block rises. In the comparison
with CometBFT, fixed intervals of 14 ms for blocks and 6 ms for signatures, with a larger window, raised
the highest rate from 17,500 to 30,000 a second, but cost 12 ms at the median at 5,000.

The window was changed again when it turned out to limit the rate: see [highest-rate.md](highest-rate.md).
