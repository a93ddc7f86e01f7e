# switch-late-after-outage

**Found by** a second reader of the delivery tests (a model). A model tester then showed it on real processes.

**How it showed.** Sixty switches waited for credit through 20 s with no quorum. When it was back, some went on over 2.5 s later than the others.

**Cause.** A controller with no quorum answered a probe just as a slow one does. A switch that waits for credit sends only probes, so it took the outage for an overload, and backed off to 6.4 s.

**Fix.** A controller that cannot write says so to a probe. In an outage a carrier that answers keeps its place for eight retries, since each that has had it submits the reports afterwards. This is e1c34975, which had been taken back unchecked.

**Test.** `TestAStaleControllerSaysSoToAProbe` in internal/controller/delivery, the two tests of `stay_test.go` in internal/switches/reporter, and the case `admitted/switch-late-after-outage`.
