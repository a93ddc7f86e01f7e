# second-restart-outruns-lease

**Found by** the tester of fences and forwarding (a model), by reading the fix for [crash-loop-renews-gate](crash-loop-renews-gate.md), and then on real bridges.

**How it showed.** One agent was stopped for 7 s. Its neighbour was restarted at the beginning of that, was stopped again at 4 s, and was back at 13 s. Every stop was orderly and shorter than 10 s.
The service lost all its packets from 11 s to 13 s, in three runs of three. Without the first restart it lost none.

**Cause.** A run that has not heard its neighbour gives the gate a last lease of 11 s from its start. That covers its own wait, but not an orderly stop that follows.

**Open,** by choice. `TestAnUnprovedGateOutlastsAnOrderlyRestart` in agent/ovs shows it. I built nothing.

In those 13 s the two agents never ran at the same time for long enough to hear each other, so the bridge had what it has when the cable is moved to a host. A last lease of 21 s would pass this test,
and would keep a host's gate open for 36 s in place of 26 s. It would not keep the promise: two agents can take turns for ever, each stopped for under 10 s, and any lease lapses.
Renewing it at an orderly stop is [crash-loop-renews-gate](crash-loop-renews-gate.md) again. So the packets are dropped.
