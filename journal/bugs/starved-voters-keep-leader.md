# starved-voters-keep-leader

**Found by** the models that worked on the leader's clock ([one-budget.md](../one-budget.md)) and audited it ([audit.md](../audit.md)).

**How it showed.** Voters that ran for 3 ms in every 103 took 3.1 s to depose a rushing leader. And once, with five controllers left, a starved leader stopped commits for 840 ms.

**Cause.** Of the first: a voter's own stalls made its peers' answers look slow, which stretched the deadline to 409 ms. That was then counted on a clock which leaves the stalls out.

**Fix.** The answers are timed by that same clock.

**Test.** `TestVotersThatSeldomRunStillDeposeASlowLeader` in `lab/sim`: the term ends within a second, which it did not before.

**Cost.** None measured.

**The second is not the monitor's fault.** The audit blamed the starved leader's own complaint, which is needed and comes late. So I had a controller join as soon as all the other complaints were in. That made it worse.
With two killed and one of the five running for a few milliseconds at a time, the longest wait in five simulated seconds was:

| The starved one | Runs every | As it is | Joining at once |
|---|--:|--:|--:|
| leads | 250 ms | 0.76 s | 0.76 s |
| leads | 300 ms | 0.91 s | 3.1 s |
| leads | 700 ms | 1.6 s | 5.0 s |
| only votes | 300 ms | 3.1 s | 3.1 s |

Every certificate needs its two votes, whoever leads, and the others do worse once it no longer sets the pace. Two dead and one that stands still for most of the time are three faults, and no rule about leaders can mend that.
