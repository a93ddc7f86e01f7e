# mend-stuck-on-report-only

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** The cheapest way round a cut crossed a switch whose agent only reported. No packet arrived for 20 s, though the service's route was free.

**Cause.** A repair avoided only absent switches, and waited for the others for ever.

**Fix.** A bridge that reports the trap and no fence only reports, and is avoided at once, as an absent one is. For other drivers the view has no such sign,
so they are covered by the rivals of mend-waits-for-deaf-switch.

**Test.** `TestAPatchThatIsNeverInstalledGivesWayToTheRoute` in internal/controller/forwarding, which fails on the code before.

**Cost.** A service whose route crosses such a switch now takes a dearer path if there is one. It used to get none.
