# Block time that comes back

## The problem

Block time could never fall. When all clocks ran a day ahead for a moment, it stayed there for a day, and a drain of 3 s lasted
until then. A leader could also repeat its parent's time for as long as it led, which slowed the forwarding rounds.

## Options

| Option | Verdict |
|---|---|
| Any block within 10 s of the voter's clock | Clocks that disagree would stop all writes. A liar could swing time by 20 s at every block. |
| Bound each step forward | Time would lag for long after any outage. |
| A median of the peers' clocks | It does not help when all are wrong together, and liars can give voters different medians. |
| Run slow until the clocks catch up | A day ahead takes days. |
| **Only a term's first block may fall, and a leader must keep pace** | Chosen. |

The chosen rule needs no special case for a corrected clock. The leader cannot go back, so its time stands still, it is deposed
like a liar that freezes time, and its successor starts from its own clock. That also frees an honest leader from a predecessor
that dated its blocks 10 s ahead.

Pace is measured from when blocks arrive and not from when they are checked, so a voter's own backlog does not count against the
leader. Steps of under 125 ms are waited out, so an ordinary change of leader does not set time back.

## Wrong guesses

- At first a leader did not judge its own blocks. With a bare quorum its own complaint is needed, so time stayed ahead. One seed
  of the first 600 showed that.
- Setting time back at every opening can halt a cluster whose clocks are minutes apart: slow leaders are refused for going back, and
  fast ones for going forward. So a leader that follows more than f barren terms does not go back.

## What is left

A drain's end is an absolute time. One that is made while the clocks are wrong would keep that end, so `cairnctl drain` refuses
when block time is over a minute from its own machine's clock. It cannot tell if that clock is wrong in the same way.

[drains-and-clocks.md](drains-and-clocks.md) adds two rules that keep drains from ending early.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Block time

Each block carries a time. Drains, the limit of silence and the forwarding rounds run on it, so all controllers get the same
result for a version.

- The leader dates each cut, and so its block, by its own clock. Time never falls within a term, but a term's first block may be earlier than its parent.
- A controller admits a cut only if its time is within 10 s of its own clock, or lies between that and the parent's time.
  Three acks override this, so two liars and one honest controller with a wrong clock can move time further.
- It admits no cut that ends a drain before its own clock does. While a drain is in force, that clock runs no faster than the machine's monotonic
  clock or the certified blocks, so a step forward takes effect only after the last drain.
- A controller complains if block time stands still for 500 ms, runs at under half speed to the same effect, or is over 10 s
  from its clock once the leader has had a second in office.

So when the clocks have run ahead and are put right, block time stands still for half a second, the leader is replaced, and the
next one sets it back. After more than f terms without a certificate a leader does not set time back. That keeps writes going,
with frequent changes of leader, even if no two clocks agree.

## Details at 0dd39ee7

### Changes that expire

After an outage a block may be dated as early as its parent, so no controller votes for one with a change of the plan that has run out. It goes by how long ago it saw the block that the change was dated by, or after a restart by its own clock.
A change that fails under three leaders is dropped, and `plan apply` sends it again.
