# A hold stops a service whose hand-over works

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** The operator's bridge had a default route, and handed TCP and UDP over by `write_actions(group:1)`. Those flows carried the service. Once they were the only ones that did, the agent wrote a hold, 0 of 20 packets arrived, and the service stayed `protected`. `write_actions(output:to-cairn)` did the same. With a plain `group:1` all arrived.

**Cause.** `isForControl`, from the fix of [arp-flow-lifts-hold](arp-flow-lifts-hold.md), looks for the hand-over and for groups only among the actions that a flow applies. So it takes a flow for one protocol with them in its action set for one like that of DHCP. By reading, `clone`, `bundle` and an output to a register do the same.

No fix was tried. The exception could be only for flows whose unfollowed actions are a controller, `NORMAL` or a flood.

**Fix.** The exception is only for flows that switch, flood or go to a controller. It listed what may hand over, and now lists what does not. `TestAHoldIsOnlyForPacketsThatWouldGoRoundAWaypoint` has a row for it.

**Test.** `lab/cases/traffic/hold-stops-working-hand-over`.
