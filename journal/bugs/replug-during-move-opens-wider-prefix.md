# replug-during-move-opens-wider-prefix

**Found by** a model tester of the agents and bridges.

**How it showed.** Two services started at one port: wide for 10.0.0.0/8, under no policy, and pay for 10.2.0.0/24, through the firewall. Drains kept moving wide, while the port was replugged again and again. Of pay's 25,000 packets, 2,759, 2,574 and 1,934 left by wide's port and met no firewall, in 3 of 3 runs with 30,000 flows of the operator's on the bridge.
Without those flows, 18 packets leaked in 1 of 3 runs. With no drains, none did in 2 of 2 controls, one with the flows and one without.

**Promise.** Where a tenant's first rule is absent because its port is new, "no wider prefix's rule returns before a narrower one's" (`docs/reference/paths.md`). Also P108 and P129.

**Class.** packet. It takes only plain use, and a race.

**Cause.** This was read in the code, and not traced. `session.orphans` removes both first rules of the old number. The agent's copy of the table still has them under the port's name until the next listing is in, as in `restart-opens-wider-prefix`. So `Machine.Admit` passes the step that replaces wide's rule, and `session.stepsOf` in `agent/ovs/decision.go` writes it for the new number, where it is an addition. A step that already waits in the driver's queue would do the same.

**Fix.** The driver [remembers the first rules that its bridge lacks](../missing-first-rules.md), and adds a drop for each to any decision that sets a wider one.

**Test.** The case `ovs/replug-during-move-opens-wider-prefix`, and `TestAWiderRuleReturnsOnlyWithDropsForThoseThatWereLostWithIt`.
