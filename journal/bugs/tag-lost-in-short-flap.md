# tag-lost-in-short-flap

**Found by** the tester of the core (a model).

**How it showed.** In a record of flapping links on seven real controllers, a few repairs were certified 1 to 2 s late, each only when its link next came up. In each case the light had gone again
within 2 ms. With two agents on one cable, a repair that lasts less than the keep-alives' round trip never gets its tag back while the cable stays cut. The later cut's tag comes back at once, and `Status().Settled` is true.
[docs/reference/driver.md](../../docs/reference/driver.md) says that a tag comes back once the agent holds proof of its change or of a later one that replaced it. The view is right throughout. A driver that waits for its tags in order stops.

**Cause.** `SetPort` in `internal/switches/reporter/ports.go` has the repair wait for the port's next statement. Only `sayDown` handed such a waiter over to a "down", and `update` calls it only if the port's health changes.
A port that has light and no keep-alive yet is as broken as a dark one, so the cut made no statement and the waiter stayed. The same held for light of any length on a port where no agent answers.

**Fix.** Whenever a port is dark, all its waiters are covered by its newest statement, and released if that is proved. This no longer depends on a new statement being made, so it also holds before a boot is saved.

**Tests.** `TestARepairThatACutReplacesAtOnceIsCertifiedWithTheCut` in `reporter`, and `TestEveryTagComesBack`, which mixes flaps, costs, flows, boots and refusals. Without the fix 27 of its 200 seeds lose a tag. With it
3,000 seeds lost none. The tester's script passes.

**Cost.** None: no report is added.
