# Ping loses nothing on a bridge that hangs

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A line joined two ports of one switch, whose `ovs-vswitchd` was paused. No frame passed. For about 30 s `service ping` printed "8 sent, 8 received, 0% lost" and exited with 0, and the line was `protected`. With the daemon killed, the ping fails.

**Cause.** Such a probe is answered within the agent. The fix of [ping-answers-for-dead-bridge](ping-answers-for-dead-bridge.md) asks only whether there is a connection to the bridge, and that outlasts a hang.

No fix was tried. The probe could wait for an echo of the bridge.

**Fix.** The driver asks the bridge for a barrier each second. A service that crosses no link is pinged only if one was answered in the last 3 s.

**Test.** `lab/cases/answers/ping-answers-for-hung-bridge`.
