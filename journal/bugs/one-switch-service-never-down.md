# one-switch-service-never-down

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A service joined two ports of a switch that died. It still counted as carrying when the switch was listed as silent.

**Cause.** Status found a dead switch only by its links' going down.

**Fix.** A service is down while its only switch is absent, or both ends of a link on its path that the view has as up. A bridge whose agent alone is dead may still carry it, but nothing shows that.

**Test.** The case `use/one-switch-service-never-down`, and `TestAServiceIsDownWhileNobodyVouchesForItsPath`.
