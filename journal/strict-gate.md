# A gate that cannot hide a bug

## The problem

A review by a model fed made-up jobs to `lab/queue`, and these all passed: a leak between tenants beside a stall, a service that carried nothing in a set-up, an open case that panicked, a skipped test, and a job that never ran.
[The queue's first design](ci-queue.md) had said so itself: a bug that shows one time in ten passed 73% of the runs in which it showed beside a stall.

## What is played again

| Result | Before | Now |
|---|---|---|
| A case's bug, or a failed Go test, beside a stall | three more plays | fails |
| A failed set-up | one more play, with or without a stall | fails |
| Lateness, exit 4, beside a stall that the queue measured | as any bug | three more plays, which must all be in time |
| Lateness with no stall | fails | fails |
| A case, drill or Go test that could not be judged | passed, at last | up to two more plays on cores of its own, and then fails |
| An open case that fails | passed | passes only on its symptom in `open.txt`, within its ceilings |
| A crash in a program's log, in a case that is right | unseen | fails |
| A skipped test, or a job that is not run | counted as passed | fails, unless `.ci/excused` has it with the reason that it gives |

Only 17 of the 523 older cases hold a program to a time and nothing else, so only those have exit 4. I had expected a hundred. The others wait 10 to 60 s for something that takes under one, and a wait that runs out is a failure.

| Option for set-ups | Verdict |
|---|---|
| Give each of the set-ups' messages a status: the product's fault, or the script's | Not built. There are over a thousand, nearly all are the product's, and each new one is a chance to choose the lenient word. |
| Count a set-up's timeout as lateness | Not built. "The service carries nothing" is a timeout, and most long jobs meet a stall. |
| **Every failed set-up fails. A script that misses its own race says "not judged".** | Chosen. Eight messages were of that kind. |

Go tests have no exit status for lateness, and need none: `lab/kit/starved` already skips a timed claim that broke during a stall, and the queue now reads that skip as "not judged".
To see skips at all, tests run with `-test.v`, and the queue leaves the lines of those that passed out of what it prints.

## The record check

- `record/lines`, the only run with power cuts, lines, bandwidths and history, was a hunt. It gates.
- A run played faults until its clock ran out. It now plays its whole list, and `reach.go` fails it if a rule that a fault or load is there for made no check. The episode `oneway` takes one look of its own, so that this cannot hang on the readers' dice.
- Four excuses for a link that is down had no end. **The widest was not the one that its second reader had named.** `mayBeDown` took any gap in a link's frames that ended after the link's step began, and a link that comes up always ends a gap. So every link that had ever been dark was excused for good.
  `handshakes.go` has one rule: something hindered a handshake, and both ends have not been served together for 10 s since. That time is counted in receipts of versions up to the answer's, since a stale answer may first be seen long after its version was made.

## The robbed switch that lacked flows

`TestTwoBadLeadersInARow/jam` once showed 581 flows of the robbed switch for a minute, and not all of "the 456 with receipts". **The check was wrong: it knew only the highest flow with a receipt, and took all before it to have one.**
A thief's boot voids the reports on their way. The agent leaves those flows to its next survey (`forgetChanges`), and signs newer ones meanwhile. With the receipts counted, 2 of 20 runs on busy cores had fewer than the highest: 45 up to flow 47, and 41 up to 42.
A thief that boots every 100 ms can keep the survey from ending, which is the [known power of a stolen key](../docs/threat-model.md). I did not reproduce the whole minute, and that run's record is gone, so this is the likely cause and not a proved one.

The rig now demands each flow that has a receipt. The old check looked only at the count and at one flow. Switches that were not robbed must still have no gap.

## Easings undone

| Test | Now |
|---|---|
| The rolling upgrade's refusals, which 59f62190 let exit with 0 | Each try must fail, until one gives the reason. |
| The rolling upgrade under load deleted all violations of staleness, and the drills of `cmd/cairn-lab` excused them all for one stall | The violation names its read's span, and only a stall in that span leaves it unjudged. |
| The kernel's tests were a hunt | They gate. |
| The deriver's property test had no hunt | 64 fresh seeds in each run |

## The first whole run

On ec47cc13, 1,040 jobs took 41 minutes on 32 cores. 977 passed, 55 showed known issues, and six failed:

| Job | Cause | What was done |
|---|---|---|
| Three of `race/agent` | The nftables library numbers sets from a counter with no lock. | The shield numbers its own. |
| `record/lines` | The check did not know that rules 5 keep a granted rate at new ends. | [Mended, with a second reader](second-reading-of-the-ninth-release.md#the-leads-change-of-the-policers-rule). |
| `race/internal/mirror` | A stream was cut behind the tests' proxy. By reading, Go's reverse proxy still read a request whose answer had begun. | The proxy reads the request first. It did not repeat in 73 runs before that, so the cause is not proved. |
| `load/deadline-doubles` | A p99 of 503 ms, against 500. The drill's own clock was up to 104 ms late, which is under the queue's 250 ms for a stall. | Nothing. **It can fail again on a slow host.** |

That last case was then played in turn with 17bc9f12 on another machine, whose host was busy at first. The p99s were 870, 270 and 161 ms for the release, and 399, 304 and 172 ms for ec47cc13.
So the wait for five disks costs about a tenth there, and a busy host much more. The queue saw long stalls, but not a host that steadily takes a share of each core. It now reads the kernel's count of that too. Like any stall, it only has a case that was late played again.

The fuzzer of the client's replies also reported a hang. A reply with no version now makes a read with `From` wait for 10 s, which is the fuzzer's own limit. The target gives changed replies 2 s.

## The second whole run

On 35b81342 two of the 1,040 jobs failed, and both tests were wrong.

| Job | Cause | What was done |
|---|---|---|
| `race/internal/signed/keys` | It counts allocations, and took the least of 20 tries. Under the race detector a pool drops one value in four at random, and all 20 met a drop. | The count is made only without the detector. |
| `record/lines` | The log that was kept had lost the broken rule. Seven plays side by side then failed four times, for the two causes below. | The broken rules are printed last, and the queue's summary repeats the end of each failure's log. |
| | Three times, `powercut/recover` drafted its order before the survivors listened. The draft rightly wanted `--accept-loss`, which the check took for a false alarm. | It waits until each survivor answers. |
| | Once, a service whose raise was refused was rightly not in force. The check wanted every service that delivers to be in force. | It wants just those in force that deliver at their full bandwidth. |

A job that gates after one play, as that one did, has not been tried. The record checks are now looped before a release.

## A path that a change of rules breaks

A drill now fails if a working path loses a rule where nothing has failed. The upgrade's drill then failed with 125 such paths, all in the second in which it replaces the processes that hold the simulated switches' tables.
That is a loss of power which no schedule names, so the checker now leaves out the rules of a switch that has booted after the schedule's end. Each service must still carry again.
