# After a recovery, a lost firewall can pass for the switch that got its number

**Found by** a model, in [porting the old deriver's test](../successors-of-the-tests.md) of a lost enrolment. That test brought back only the first switch, which still suffices.

**How it shows.** The firewall x is enrolled after the backup, and a path takes it. A recovery loses the enrolment. The operators enrol the firewall y, which gets x's number, and x as a core switch.
The last switch is back, and keeps its rule. So packets go on through x, which filters them as before, until the first switch or x is back.

**Class.** packets that go where they must not.

**Cause.** A chain names its waypoints by number. The old labels named them by a hash of the key.

**Open.**

| Thought through | Why not yet |
|---|---|
| Hash the waypoints' names into the tags | A rule would then become genuine when x is enrolled again under its old number. The deriver and the census judge that once, as the entry arrives, so they would have to read rules again at each enrolment. |
| Let switches' numbers leap at a recovery, as links' do | They are places in the plan's list. |

**Tests.** `TestTheLastSwitchAloneStopsAPathThroughALostFirewall`, which is expected to fail, and `TestALostFirewallIsNotTakenForTheNextToBeEnrolled`.
