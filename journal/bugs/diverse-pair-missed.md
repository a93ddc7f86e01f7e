# diverse-pair-missed

**Found by** the model testers who drew up the list of bugs.

**How it showed.** Among twelve links in twenty ducts a diverse pair existed, but one service was held down.

**Cause.** The search by conflicts branches on ducts, and ran out of its 256 tries.

**Fix.** After 32 tries it goes through one side's routes in turn, and bans the links that no pair can have. That takes three searches for each link. The problem is NP-hard, so some wiring can still defeat both methods, and the status does not tell that from a pair that cannot exist.

**Test.** `TestAPairIsFoundAmongFewLinksInManyDucts` in internal/state/lawful/diverse, and the case of this name.
