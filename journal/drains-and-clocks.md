# Drains that end early, and machines that stand still

## The problem

A drain ends when block time passes its end, and traffic then returns to a link that somebody may be working on. In the simulator two leaders with clocks 9 s ahead ended a drain 9 s early, and
a step of all clocks by a day ended it at once.

## Options

| Option | Verdict |
|---|---|
| End every drain 10 s late | It changes the view's rules and every short drain, and does nothing about a step. |
| Bound block time's rise by the monotonic clocks, always | After a true correction, or a suspended machine, time would stay wrong for good. |
| Refuse only the block that would end the drain, by a monotonic deadline | With all clocks ahead no leader proposes any other, so writes would stop. |
| **No vote for a block that ends a drain before the voter's clock does; and that clock runs no faster than the monotonic one while a drain is in force** | Chosen. |

Both rules are about votes, so stored blocks replay as before. A step forward may be an error or a correction, and nothing tells which. But the drain's *length* is right either way if the step waits until
the drain is over. The clock is never behind the newest final block, so one controller that started with a wrong clock does not keep it.

**Cost.** A leader whose clock is ahead stalls the drain's last block by as much, or loses its term. If all clocks were behind and are put right during a drain, block time stays behind until it ends or the controllers restart.

**Inherent.** A controller that *starts* with its clock ahead sees just what it would after a long outage. Three such, liars included, move block time.

## A paused virtual machine

If both clocks stand still, a machine that resumes has up to 500 ms of freshness left, for a version of any age. It sees exactly what it would if no time had passed and the next message were merely on its way,
and a fresh read by definition asks nobody. The machine's generation id does not help: it changes when a snapshot is restored or cloned, and not for a pause. So this is inherent for a plain call to a paused mirror, and for a copy or a client
on the paused machine. A client elsewhere needs three controllers' word, so a paused one is only one of the two faults. A linearizable read uses no clock, and is the remedy.
