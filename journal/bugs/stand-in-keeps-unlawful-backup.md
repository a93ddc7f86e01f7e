# A chain that stands in keeps a backup through a duct that it must avoid

**Found by** a model, with seed 81133 of `TestNoMixtureOfDecisionsMisleadsAPacketAndAllSettles`: 1 of the 400 from 81000.

**How it showed.** Long after all had settled, a failure sent a service's packets through a duct that it was to avoid.

**Class.** packet.

**Cause.** A new `to_mac` gives a service a new number, and its old chain stands in until a new one is ready. With no route, or a deaf egress, that is for good.
A chain of former constraints gives up its backups, and those of a fresh one are checked. One with a former number and the present constraints was neither. So a backup stayed when one of its links was then found to lie in the duct.

**Fix.** The backups of every chain of the present constraints are checked, under the class that its own number gives.

**Read in the code, and not tried.** A leg with a hop that has left the plan is not followed at all. So its backups before that hop are not checked either, though they would carry packets that far.

**Test.** `TestAChainThatStandsInTakesNoBackupThroughADuctThatItMustAvoid` in internal/controller/paths.
