# stale-leg-passes-for-lawful

**Found by** the model that wrote [several-roles](../several-roles.md), as a limit of that design. Another model then reproduced it.

**How it showed.** Under `firewall;core`, 1,000 firewalls lost their role in turn. For two of them, the old label then named another firewall.

**Cause.** A name has about 20 bits, and `index.bearer` tries nine shifts of it.

**Open, and nine times rarer.** [One shift is left](role-change-drops-all-paths.md), so with *n* switches of a role the chance is *n* in a million. It matters only for a rule whose path the view does not show: a filter in sight is now judged by its own switch's role.

| Thought through | Why not |
|---|---|
| Names with no shift | Exact for a leg's own waypoint, but a later leg then never sees that an earlier one is stale. |
| A switch's number and a short digest | With 14 bits for the number, a stale earlier leg passes one time in 64. |
| Five classes of names, so that any one change of role is seen | Several changes at once then have five times the chance. |
| Ask the named switch, if it is in sight, whether it filters the service | Not exact while that switch is out of sight too, and it would take away a leg that is still being laid. |
| A flow on each switch with the whole digest that its rules were laid under | Released agents would not install it, and a switch has rules of two digests while paths move. |
| Stop every such path that is not wholly in sight | Exact, but every recovery would stop all services under several roles. |

No test of 20 bits can tell all sets of switches apart. An exact fix needs a longer mark in each rule, which agents of the last release would not install.

**Test.** `TestAFormerWaypointsLabelNamesNoOther`. Its 1,000 judgments passed by luck once one shift was left, so it now makes 500,500, of which 167 are wrong.

**With source routes.** Gone. Each rule lists all its waypoints by their numbers, so there is no name to collide. `TestAnyOneStopThatIsBackFromARecoveryEnforcesANewPolicy` in internal/controller/paths has such a rule judged alone.
