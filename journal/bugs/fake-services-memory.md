# fake-services-memory

**Found by** the tester of the lying parties (a model), with a mock switch.

**How it showed.** One switch reported 1,150,000 flows in the form of rules, each of another service. Every controller grew by over 1 GiB, and again after a restart.

**Cause.** The index kept a service, with a map of its own, for each number in any cookie. False rules of a true service had no bound either.

**Fix.** Rules of services that the plan lacks are in one flat map. And the index holds a switch's flows only while it has at most 16,384 of Cairn's, and 16 more for
each service that the plan has ever had. That is a function of the version, so all controllers agree. A switch is given no label rules past half of that, and one
over the limit is told to remove some in each cycle.

**Test.** `TestFalseRulesTakeBoundedMemory` in internal/controller/forwarding. For 100,000 false rules the old code held 90 MiB, or 11 MiB under a true service; the test allows 8.

**Cost.** A thief can still make a round read its limit of flows again, by crossing it to and fro.

**Tried, and wrong guesses.** A cap on the number of unknown services would have left the true service's hole open. A limit from the present number of services would shut out an
honest switch when most are removed. At first a switch over the limit was only ignored, until rules-outlive-their-cluster showed how an honest one gets there.
