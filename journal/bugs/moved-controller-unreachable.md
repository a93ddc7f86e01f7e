# moved-controller-unreachable

**Found by** the tester of the operator's tools (a model).

**How it showed.** A running controller was given a new address. Everyone called it there, and it went on listening at the old one. In some runs
it never even heard of the change.

**Cause.** Sockets were opened only at the start. And the peers drop their connections to a moved member at once, perhaps before it has the last
certificate. It still makes one connection to each, but for the member with the highest number those are all the bulk channel, which carries no pings, and
only a ping brings news of an epoch.

**Fix.** When a new roster changes where the controller listens, `Run` ends that run and begins another in the same process. Swapping three listeners under
three servers would have been more code for a rare event. A controller that lacks more than f peers asks them each second for later rosters, on a
connection of its own ([controller-moved-while-down](controller-moved-while-down.md)).

**Cost.** A move is a restart of that one controller, which the guard of `plan apply` already assumes. A cut-off controller makes one more call to each peer a second.

**The same mistake elsewhere.** With a host name in the plan it listened only on that name's local address, which Debian makes 127.0.1.1. Such a name now
means all the machine's addresses.

**Tests.** `TestARunningControllerMoves`, `TestAMachinesOwnNameDoesNotConfineItToLoopback`.
