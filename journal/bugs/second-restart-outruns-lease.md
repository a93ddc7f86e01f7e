# second-restart-outruns-lease

**Superseded** by [tokens](../link-tokens.md): gates have no leases now.

**Found by** the tester of fences and forwarding (a model), by reading the fix for [crash-loop-renews-gate](crash-loop-renews-gate.md), and then on real bridges.

**How it showed.** One agent was stopped for 7 s. Its neighbour was restarted at the beginning of that, was stopped again at 4 s, and was back at 13 s. Every stop was orderly and shorter than 10 s.
The service lost all its packets from 11 s to 13 s, in three runs of three. Without the first restart it lost none.

**Cause.** A run that had not heard its neighbour gave the gate a last lease of 11 s from its own start. That threw away what was left of the lease before, so a quick restart ended a gate sooner than no restart would have.

**Fix.** The last lease is what was left, and the 11 s. The driver asks the bridge for the lease's age just before it writes. A gate then ends 26 s after its last renewal, less up to 2 s of rounding,
whenever the runs start. That was the bound already, and crash-loop-renews-gate stays fixed: a last lease is still written once, and is known by a timeout other than 15 s.

On real bridges the schedule above lost 1,068 of 43,878 packets before, in one run, and none of about 46,000 in each of three runs after.

**Test.** `TestAnUnprovedGateOutlastsAnOrderlyRestart` in agent/ovs, which fails without the fix. It holds the last lease between two bounds, for a new lease and for one that is 4 s old.
`TestAnUnprovedGateRunsOutHoweverManyRunsInheritIt` asked for a timeout of exactly 11 s, and now takes any that marks a last lease.

**Cost.** One listing of the leases at a start. A cable that is moved during a quick restart, under an agent that then crashes, keeps its gate for the whole 26 s, where only the worst timing gave it that before.

**What no fix can give.** Two agents can take turns for ever, each stopped for under 10 s, and never run together. Each bridge then has just what it has when its cable leads to a host, so a rule that
keeps the one gate keeps the other. After 20 s or a little more of that the gates shut, and the packets are dropped. A carrier that never fell is no proof, since a circuit can be switched under light.

**Wrong guess.** This was first left open, in the belief that covering a second stop took a last lease of 21 s, and so a bound of 36 s. That counted from the start of the run.
The 26 s had always counted from the last renewal, and most of them went unused.

**Tried since** by the tester of labels (a model): in five loops of random starts, stops and kills with the neighbour stopped, a real bridge's gate lapsed 23.3 to 25.8 s after the first stop, and no later start brought it back.
