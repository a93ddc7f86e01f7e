# After a recovery, a lost firewall can pass for the switch that got its number

**Found by** a model, in [porting the old deriver's test](../successors-of-the-tests.md) of a lost enrolment. That test brought back only the first switch, which still suffices.

**How it shows.** The firewall x is enrolled after the backup, and a path takes it. A recovery loses the enrolment. The operators enrol the firewall y, which gets x's number, and x as a core switch.
The last switch is back, and keeps its rule. So packets go on through x, which filters them as before, until the first switch or x is back.

**Class.** packets that go where they must not.

**Cause.** A chain names its waypoints by number. The old labels named them by a hash of the key.

**Fix.** Each tag also binds 64 bits of the first key of every stop. To the recovered plan such a rule is then no service's, and any stop removes it.
A rule becomes genuine again if x is enrolled under its old number with its old key, so an enrolment has the deriver file its stray rules again, and the census read the services that are not in force.

The key is bound and not the name, since the operators may give the name to another machine. Letting switches' numbers leap at a recovery, as links' do, was not possible: they are places in the plan's list.

**Tests.** `TestTheLastSwitchAloneStopsAPathThroughALostFirewall`, and `TestALostFirewallIsNotTakenForTheNextToBeEnrolled`.
