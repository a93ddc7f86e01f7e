# power-cut-undoes-adoption

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** `cairn-agent port adopt a --role tenant --filtered` succeeded, and the ingress filter dropped the tenant's forbidden packets. Two seconds later the switch lost its power.
After its boot the port was unfiltered, 20 of 20 such packets arrived, and status had no warning. The manual says that the commands' effect outlasts a reboot.

**Cause.** `Switch.change` in `agent/internal/layout/switch.go` ends no transaction with a durable `commit`. So `ovsdb-server` does not sync its file, and Linux writes it about 30 s later.
The database is the only record of a port's settings. By reading, a cut can in the same way undo `hand-over --filtered`, an appliance's adoption, a release, a move, and the count of the VLANs that an appliance has been given.

**Fix.** Each transaction that changes the record is durable, and so is the one that ends a move. The server syncs before it serves another client, so a command that finds its change made finds it on the disk. The agent's changes of BFD are not synced.

**Test.** `lab/cases/power/power-cut-undoes-adoption`. The database is on ext4 with default options, and the cut keeps what that disk has been given. Also `TestEachChangeOfTheRecordIsSynced`.

**Cost.** One sync for each such change.
