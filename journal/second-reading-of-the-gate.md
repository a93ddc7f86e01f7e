# A second reading of the gate

A model that wrote none of [the stricter gate](strict-gate.md) read its changes, from 31e5ff6a to 4f2a296a. It ran nothing, so each gap below comes from reading.
**Every change is at least as strict as what it replaced, but for the robbed switch's flows and the console's test.** The first of those is justified.

## The queue

| Change | As strict? | What can still pass | False alarm |
|---|---|---|---|
| A bug or a failed test beside a stall fails | Stricter | | A wait of a few seconds that a stall uses up |
| A failed set-up fails | Stricter | | The same, and in any open case whose set-up a fix has changed |
| Only exit 4 is played again | Stricter | A loss that a case calls lateness: see the cases | A first play that was not judged, and a second that is late beside a stall, since only the first may be late |
| Exit 3 and "not judged" are played again | Stricter: they passed | One right play is enough here, where lateness needs three. So a controller that now and then spins, and fills the record check's cores, passes. | |
| An open case must print its symptom | Stricter | `bug` ends a case, so a second harm behind the known one is not looked for. Most symptoms of leaks have no ceiling. The symptom may be anywhere in the output, and not only in the last line. | |
| A crash in a log fails a case | Stricter | Cases that set their own trap, and so never call `crashes`: `cluster/hung-disk-counted-healthy`, `load/cram-misses-promise` and `load/large-switch-reboots-late`. Logs that a case deletes, as `liars/trickle-stops-catch-up` does. | |
| A skip needs an excuse | Stricter | A pattern of `-run` that matches no test skips nothing, and passes. `ovs/kernel` and `upgrade/*` choose their tests so, and a renamed one drops out unseen. | `starved.ErrorfDuring` names a stall before it names the race detector, and only the latter is excused in `race/*`. A claim that the detector always breaks then fails after three plays that each had a stall of 100 ms. Also a skip's reason is the last line logged, which a clean-up may replace. |
| `ovs/kernel` and `record/lines` gate | Stricter | | The first needs its download, and its machine is emulated. |

## The cases

The changes to `unjudged` and `too_late` are as strict as before, when any failure beside a stall was played again. `quick-read-waits-for-holds` and `cut-without-quorum` rightly part the harm from the time.
Three others call a loss of packets lateness, with no ceiling:

| Case | Exit 4 also covers |
|---|---|
| `ovs/first-ingress-filter-drops-all` | A service that never carries again. Its last probe wants no arrival, so it agrees. |
| `ovs/mend-waits-for-flow-backlog` | Traffic that does not return after the switch has turned |
| `ovs/role-change-drops-all-paths` | A gap of seconds, though the stall was of milliseconds |

Each needs a line like that of `cut-without-quorum`: a gap of 2 s is a bug. More generally, the queue takes a stall of any length for an excuse of any lateness.

## The record check

| Change | Verdict |
|---|---|
| The whole list of faults is played | Stricter |
| `reach.go` | Stricter. It demands no rule for `lie=forge`, `lie=equivocate`, `split`, `loss` or `replace`, so a liar that never lied passes. |
| `handshakes.go` | Stricter than all four excuses. A link that comes up ends a gap, so one that is wrongly down is still excused for its first 10 s, and for as long as faults part its ends' receipts by 5 s. |
| `remnant` drops the rule on a switch's receipt | Stricter. The first answer must now have every version with a receipt, where it could come later. |

## The Go tests

| Change | Verdict |
|---|---|
| `awaitRefusal` | Stricter: a refusal that exits with 0 fails. |
| Staleness is excused only by a stall within its read | Stricter. A text that `StaleSpan` cannot parse stays a violation. The drill's own lag no longer excuses, so a stall that only its process felt is a false alarm. |
| The rig's flows | For sound switches stricter: every flow is looked for. For the robbed one weaker, rightly, as a flow with no receipt was never promised. |
| A missing Python module skips | As strict, since the skip has no excuse. |
| The console of a mirror with no version | Not the same test. It now checks the banner of an open page, and a page that is loaded anew. Nothing checks that the counts show a dash and no zero, which matters only if the console is served with no version again. |
