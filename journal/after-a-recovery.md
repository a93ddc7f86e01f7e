# What outlives a recovery

A recovery with a loss takes back boot numbers, keys and switch numbers, while agents and kept controllers run on. The rule now is that no boot number is used
twice, and that nothing verified before a recovery counts after it.

## The view moves the streams

`View.Recover` moves every stream to boot *epoch* × 10⁹, and a switch that is enrolled later starts there (`internal/state/view/fence.go`). The rule for which report
follows which is unchanged, and so is the agent's rule for its next boot. A lost report is an ordinary replay from the recovered version on, so the existing proof
against a controller that sends one applies.

The roster carries `last_recovery`. The operators sign the roster's hash, it lies under the root, and old readers pass over a field that they do not know. Orders that
earlier releases stored lack it, and so still give the roots that were signed. A change of members must leave it as it is.

Weighed and not built:

| Way | Why not |
|---|---|
| The agent claims a boot of its own choice, and any later boot may follow | It leaves the old stream open until the switch has booted, which is when a liar would replay. A thief could also claim the highest number. |
| A floor in the view that refuses lower boots | Agents of the earlier release claim the saved boot plus one, and would be refused for ever. With the streams moved they follow, after one false alarm of a stolen key. |
| A new field in the order | It would have to enter the order's digest, which old agents and clients compute. |
| Moving the streams only after a loss | "No loss" rests on how many survivors lie. One rule is also simpler. |

## What each party forgets

| Party | Forgets |
|---|---|
| An agent | its number, its key's generation, its neighbours' keys, its boot, and every record from an epoch before the recovery. Wires and convictions are ordered by epoch, and replace themselves. |
| A home | its verdicts, when the recovered view arrives |

Read and found right: the memo of verified reports (keyed by the plan's hash), the cache of certificates (by the roster's), the gate of decisions (by epoch and boot),
the routers (by root), the dispatcher's place, and the count of attendance, which mends within two promises. The index of rules looked as if it would fail on a plan that
shrinks. `TestADeriverFollowsARecoveryThatShrinksThePlan` was written to show that, and passed.

## Cost

Every switch boots and surveys after every recovery. In `lab/schedules/run.sh recovery 1 DIR tenth`, on 14 shared cores, the longest wait was 11.9 s before and 12.6 and
12.8 s after, of which 10 s are the outage. It has not been run at full size. Boot numbers take five bytes after a recovery.

That drill first showed 927 of 1,000 services out at the end, against none before. The fault was in the measure, which emptied a switch's table at each boot report.
It now does so only after a loss of power, and the drill ends with none out.

## In the simulator

One schedule in twelve ends with a recovery from an old backup (`lab/sim/loss.go`). It comes after all else, so the seeds of earlier finds play as before. The simulator's
switches are not the agent, whose side is tested in `internal/switches/reporter/recovery_test.go`. No liar survives that recovery, and the replays reach controllers as submissions.

The oracle's check that no saved report is lost compared positions, which moved streams would always pass. It is now also made on the salvaged view, before they move.

## Details at 0dd39ee7

### Paths

A switch is *back* once it has booted again and resynchronized. Until then its rules count as unknown, and the API gives it as `restored`.

- No path is moved onto a switch that is not back.
- One of a diverse pair gets no new path while its partner's egress is not back.
- A path that already crosses one is left alone, unless one of its links is down, or the switch has fallen silent.
- Each rule names all its path's waypoints. So any one stop that is back stops a path that the recovered plan forbids.
- A link that is wired later gets a number that the lost versions did not use, unless they gave out over 16 at that switch.
