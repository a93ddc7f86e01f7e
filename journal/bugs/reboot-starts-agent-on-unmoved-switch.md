# reboot-starts-agent-on-unmoved-switch

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A firewall of the seventh release rebooted after the package was installed, and before its move. The new agent did not exit, as the manual says that it does.
It ran with no link, and advised `port adopt --role link`. That was not refused either, and took the link from the operator's bridge with no twin.

**Cause.** `Leftovers.Carried` in `agent/internal/move/leftovers.go` knows an old switch by its flows, or by the database's keys for the services that start there. A reboot takes the flows, and a waypoint, an egress or a transit switch has no such key.

**Fix.** The old agent's BFD on a port of the operator's bridge counts too. An old switch that ran with no BFD leaves no trace, so the agent's warning about links also names the move.

**Test.** `lab/cases/power/reboot-starts-agent-on-unmoved-switch`. Also `TestARebootedSwitchIsKnownByTheOldAgentsBFD`.

**Cost.** None.
