# switch-stays-with-removed-home

**Found by** the tester of the operator's tools (a model), on a real cluster.

**How it showed.** A switch was off while its homes were replaced. One of them came back without knowing, and the switch stayed with it for ever.

**Cause.** The agent tried other controllers only while it had no connection at all.

**Fix.** It also does so once it has waited 10 s for a receipt or its enrolment, and no home has proved a newer version. That covers a home that is silent as well as one that refuses. The wait doubles up to 40 s.
[dial-caught-by-power-cut](dial-caught-by-power-cut.md) later shortened it, and made only a receipt count.

**What failed.** At first the search ended when a second controller had proved something, and the switch went straight back to its useless homes. It now ends when the waiting report is saved. Next,
a newly tried controller counted as one that had lately taken every report, so an overload looked like a stuck stream, and caused a boot. Counting every new connection as strained made a really
stuck stream wait too long. Only the tried ones count so now.

**Cost.** In a long outage each waiting switch makes one more connection every 40 s or so. This was not measured at full size.

**Test.** `TestSwitchLeavesHomesThatProveNothingNew`.
