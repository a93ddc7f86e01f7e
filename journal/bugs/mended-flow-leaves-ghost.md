# mended-flow-leaves-ghost

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** The operator ran `mod-flows table=0,priority=1,ip,actions=drop` without `--strict`. Cairn's flows were put right, and 20 of 20 packets arrived. About 20 s later the bridge had 27 flows and the view 29. `audit` reported a black hole for the service, and exited with 1.
It showed in 2 of 2 runs, and not in 1 control with `--strict`. In another run, `mod-flows` on a waypoint's table 251 left 54 such flows.

**Promise.** The view has the flows that the monitor shows (P89), and `trace` and `audit` are right (P134, P135).

**Class.** wrong answer. By the code it lasts until the next survey, up to about 15 minutes.

**Cause.** `describe` gives an exact placeholder, sentry, gate or part of a filter another match than an altered one. So one key on the bridge has two in the view, and a replacement deletes neither. `flowChanged` in `agent/ovs/events.go` allows for that only for guards. The false leak after an upgrade in `journal/leads-packets.md` may have the same cause.

**Fix.** The monitor gives the flow that a change replaces, and the driver withdraws it if its key in the view differs. The special case for guards is gone.

**Test.** `TestAFlowThatIsAlteredAndMendedLeavesNothingInTheView` in agent/ovs, and the case `ovs/mended-flow-leaves-ghost`.
