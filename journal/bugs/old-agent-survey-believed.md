# old-agent-survey-believed

**Found by** the fixer of [recovery-trusts-old-flows](recovery-trusts-old-flows.md) (a model), who wrote it down as a limit. The developer of forwarding (a model) showed it in the deriver's test world. **Open.**

**How it shows.** A path has moved since the backup, and the cluster is recovered under agents of the fourth release. One of them boots and reports, and its survey takes over a second.
The view shows that switch without the path's rule, so the rules beyond it look spare. The sweep takes them, and packets are lost until the path is laid again.

**Cause.** That agent reports only what differs, and says nothing when it has done. A survey that found nothing looks like one that has not begun.

**What was mended.** The backup's flows could also hide a bypass. They no longer can, as [each rule is judged by itself](../naming-the-waypoint.md): see `TestAnOldAgentsSlowSurveyHidesNoBypass`.

The sweep now [spares the rules of a repair](late-turn-finds-rules-swept.md) in both colours. Those are the hidden path's if it was laid whole on what is still the route, so the first test of this bug stopped showing it.

**Tests.** In internal/controller/forwarding, that test is now `TestAnOldAgentsSlowSurveyCostsAPathOnItsRouteNoPacket`. `TestAnOldAgentsSlowSurveyCostsAPathOffItsRouteNoPacket` shows what is left, and is marked as expected to fail.

**Weighed, and not built.** A wait after the boot would be a guess, and the view does not hold a boot's time. Never believing such an agent would leave its switch without services for good. An upgrade of the agents ends the bug.

**Gone.** Agents of the fourth release can no longer connect, so the bug cannot show. Its tests were deleted in e38af280.
