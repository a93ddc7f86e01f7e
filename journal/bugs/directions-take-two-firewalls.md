# directions-take-two-firewalls

Open.

**Found by** a tester (a model), with packets.

**How it shows.** Two firewalls lie on two ways of one cost, each with the manual's stateful filter. A service crosses one, and its reverse the other. No answer ever arrives, and both services are `protected`.

**Cause.** Among equal routes each switch takes its lowest-numbered link, so the choice depends on the end from which it is made. Nothing ties a service's waypoint to that of its reverse, though the two share a zone.

**Why it is open.** The rule for ties is released, and previews and the lab's judge share it. A rule that is the same both ways would not be enough: the two can also part after a repair, or under different policies.
A fix is to lay the services of one tenant through the same waypoints, much as a diverse pair is laid together.

**Meanwhile.** Give the two ways different costs, or name one firewall in `avoid_switches`, which gives up the move to it.

**Test.** `lab/cases/ovs/directions-take-two-firewalls`.
