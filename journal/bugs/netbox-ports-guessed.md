# netbox-ports-guessed

**Found by** the model that wrote the import; see [import-meaning](../import-meaning.md).

**How it showed.** A cable to a switch's port named `Front` was left out, as if the switch were a patch panel.

**Cause.** NetBox's table of cables has no types of ports, so the import goes by their names.

**Open.**

**Test.** `TestNetBoxsPortsAreNotJudgedByTheirNames`.
