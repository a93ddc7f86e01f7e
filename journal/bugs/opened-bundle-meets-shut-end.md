# A bundle is opened at one end while the other is still shut

**Found by** a model, with seed 81035 of `TestNoMixtureOfDecisionsMisleadsAPacketAndAllSettles`: 1 of the 400 from 81000.

**How it shows.** Both ends have shut every link of a bundle, and a path goes round it on a backup. The doubt ends, one end opens first, and the path's packets are dropped at the other.

**Class.** lost packets, until the other end opens or the path is repaired. Both are decided in the same round.

**Cause.** A single link [stays shut for a working path](both-ends-wait-to-open.md). But the view takes a bundle of shut links to lose its packets, though the switch takes the backup. So the path counts as broken, and its status says so.

**Fix.** The view leaves out of a bundle the links that its switch has shut, as the switch does, and that guard looks at each of a bundle's links. The second alone changed nothing.

**Test.** `TestOpeningABundleAtOneEndStopsNoPathOnItsBackup` in internal/controller/paths.
