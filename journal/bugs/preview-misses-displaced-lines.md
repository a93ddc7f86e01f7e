# preview-misses-displaced-lines

**Found by** a tester (a model) who tried lines from the manual.

**How it showed.** `plan draft` named no displaced service when an operator's line took an application's port, or an operator's service took the port of an application's line. Applying it stopped that customer.

**Cause.** The preview compared prefixes only. The view also displaces by circuits.

**Fix.** The preview asks `Plan.Excluding`, as the view does, so the change also needs `--force`.

**Test.** `TestLinesOnSimulatedSwitches` in cmd/cairn-lab.
