# tag-lost-in-short-flap

**Found by** the tester of the core (a model). **Open.**

**How it showed.** In a record of flapping links on seven real controllers, a few repairs were certified 1 to 2 s late, each only when its link next came up. In each case the light had gone again
within 2 ms. With two agents on one cable, a repair that lasts less than the keep-alives' round trip never gets its tag back while the cable stays cut. The later cut's tag comes back at once, and `Status().Settled` is true.
[switches.md](../../docs/switches.md#writing-a-driver) says that a tag comes back once the agent holds proof of its change or of a later one that replaced it. The view is right throughout. A driver that waits for its tags in order stops.

**Cause.** `SetPort` in `internal/switches/reporter/ports.go` has the repair wait for the port's next statement. Only `sayDown` hands such a waiter over to a "down", and `update` calls it only if the port's health changes.
A port that has light and no keep-alive yet is as broken as a dark one, so the cut makes no statement and the waiter stays. The same holds for light of any length on a port where no agent answers.

**Test.** `TestARepairThatACutReplacesAtOnceIsCertifiedWithTheCut` in `reporter` is marked as expected to fail.
