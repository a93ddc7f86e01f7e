# netbox-ports-guessed

**Found by** the model that wrote the import; see [import-meaning](../import-meaning.md).

**How it showed.** A cable to a switch's port named `Front` was left out, as if the switch were a patch panel.

**Cause.** NetBox's table of cables has no types of ports, so the import goes by their names.

**Open, and no reading can be right.** A switch with a port named `Front` and a patch panel give the very same row. To keep such cables would plan panels as switches. To count a device's cables would pass this test, and fail on a switch with two.
So the import leaves them out and lists their lines, and the columns `side_a_type` and `side_b_type` settle it. A link that is left out shows as quarantined once it is up.

**Test.** `TestNetBoxsPortsAreNotJudgedByTheirNames`.
