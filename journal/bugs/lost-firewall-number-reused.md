# lost-firewall-number-reused

**Found by** the developer of forwarding (a model), by trying to break [its own fix](recovery-hides-false-firewall.md). It was shown in the deriver's test world only.

**How it shows.** A firewall x is enrolled after the backup, and a path goes through it. The cluster is recovered. Before any switch of the path has followed, the operators enrol another firewall,
which takes x's number, and then x as a core switch. The first switch follows, and the path stays while x is away.

**Cause.** A label names its firewall by the switch's number, and a recovery that loses an enrolment gives that number out again. Switches' numbers index tables, so they cannot jump as services' do.

**Fix.** The last idea below, with its other half. On a path that leads out of sight, a named switch vouches only if it can be on that path: it holds one of the service's rules, or it
reported before the recovery and is not back. A newcomer has never reported, and once it has made its survey it holds no such rule.

**Cost.** A path through a firewall that was enrolled before the backup, but first reported after it, is dropped until its switches are back.

**What is left.** The newcomer passes for an old switch between its first boot and its survey, and after a second recovery until it is back. The path is withdrawn at any other time.

**Test.** `TestALostFirewallIsNotTakenForTheNextToBeEnrolled` in internal/controller/forwarding.

**Weighed by its finder.**

- Naming a switch by a hash of its name. With 12,000 switches and 16,383 names, half of the firewalls would have a namesake, and their paths would be dropped in every recovery.
- Doubting every firewall that was enrolled since the recovery. The plan would have to record which those are, and the doubt would never end: each later boot of an agent hides its rules for a moment, and would drop such paths.
- Asking that the named switch holds a rule of the path. That helps only once it is back.

**Tried since** by the tester of labels (a model): ten recoveries with no change of the plan, five of them under agents of earlier releases, dropped no packet on real bridges. No enrolment was lost in them.

**Fixed since** by [naming a waypoint after its key](../waypoint-names.md), which deleted the test of whether a switch can be on a path. The test above now also has a newcomer that has yet to
survey, and a second recovery. Both fail at 4f6cd8d.
