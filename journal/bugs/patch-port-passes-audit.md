# patch-port-passes-audit

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** The agents only reported. A flow of the west edge sent the east's prefix to a patch port. That led to a learning bridge of the same daemon, which was cabled to the east edge. 20 of 20 packets arrived, none by the firewall. `trace` said "delivered at w", and `audit` exited with 0.
It showed in 2 of 2 runs. With the flow through the firewall, `audit` and the packets agreed in 1 control.

**Promise.** `audit` finds each bypass, whoever installed the flows, "so 0 means sound" (P135). The manual names no exception for patch ports.

**Class.** wrong answer, by plain use. It is the bridges' relative of `agentless-router-passes-audit`.

**Cause.** `follower.send` in `internal/state/trace/follow.go` takes any port with no link for a host's, and `mayBypassUnseen` looks only at routers. The agent reads each interface's `type`, so it could mark a patch port, as the routers' agent does a tunnel.

**Fix.** Patch ports and tunnels have a trait. A packet that leaves by one with no link also counts as unfollowed, unless its service ends there by the plan.
The cases' count of the view's flows now leaves out traits, which no bridge has as flows. The lead (a model) was the second reader.

**Test.** The case `ovs/patch-port-passes-audit`.
