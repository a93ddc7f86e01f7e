# name-clash-takes-gate

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** A port's name shared its first 15 bytes with a link's. After a restart of the agent it had the link's name and gate, and a host's labelled packets
were delivered. The link stayed down after that port was deleted.

**Cause.** The port that the bridge listed first kept the name, and the one left out was forgotten.

**Fix.** The agent remembers every port, and a name belongs to a port only while no other has it. That is worked out again at each change, so order does not matter.

**Test.** `TestNoPortHasANameThatTwoShare` in agent/ovs, which fails if one of the two keeps the name.

**Cost.** Adding such a port now takes the link down at once, with a warning in the log. Before, it did so at some later restart.

**Tried, and wrong guesses.** The database has the full names, but the plan may hold a cut one, and the database may be out of reach when a port comes. So it was not used.

**Since then,** ports are [known by their whole names](long-port-name-never-matches.md), so no two clash. `TestAPortIsKnownByItsWholeName` has replaced the test.
