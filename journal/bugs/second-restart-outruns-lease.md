# second-restart-outruns-lease

**Found by** the tester of fences and forwarding (a model), by reading the fix for [crash-loop-renews-gate](crash-loop-renews-gate.md), and then on real bridges.

**How it showed.** One agent was stopped for 7 s. Its neighbour was restarted at the beginning of that, was stopped again at 4 s, and was back at 13 s. Every stop was orderly and shorter than 10 s.
The service lost all its packets from 11 s to 13 s, in three runs of three. Without the first restart it lost none.

**Cause.** A run that has not heard its neighbour gives the gate a last lease of 11 s from its start. That covers its own wait, but not an orderly stop that follows.

**Open.** `TestAnUnprovedGateOutlastsAnOrderlyRestart` in agent/ovs shows it.
