# drain-with-first-agent-down

**Found by** the model testers who drew up the list of bugs.

**How it showed.** With the first switch's agent dead, packets went on crossing a drained switch, and the status said that the service was down.

**Cause.** A dead agent's links are down in the view, so the service had no route. Its drop went to the dead agent.

**Fix.** A repair that finds no route keeps the ends of the path as far as they have such links, and searches between them. See [lawful-paths](../lawful-paths.md). With no way round, the rule that leads onto the drained link is removed.

**Test.** `TestAPathLeavesASwitchThoughItsEndsHaveNoAgent` in internal/controller/forwarding, and the case of this name.

**With source routes** it came back: only the ingress can change its hops, and a drain stops no path that the view has as down. So the drain is now refused, without `--force`, if a service has no link up at an end and its route on the planned links meets the drain.
That route stands in for the path, which the desk does not read, so a path that had left it is missed. Status still calls such a service down. `TestADrainIsRefusedIfAServiceThatCrossesItHasAnEndWithNoLinkUp` in internal/cli/change shows the refusal.

The refusal was at first too wide: it also fired in a cluster whose switches had never reported, which `admitted/sudo-refusal-bars-force` met in its set-up. A service whose ingress does not say that it forwards now counts as crossing nothing. A dead agent leaves that statement in the view.
