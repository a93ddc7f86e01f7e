# full-table-looks-whole

**Found by** a model, as a lead. It was shown on stand-in servers with a real view, and not on real controllers.

**How it showed.** For a switch past the view's limit on flows, `flows` and `export csv` gave the flows that the view holds, with no mark. `switch`, `trace` and `audit` had one.

**Cause.** The mark is in the switch's record. `flows` never read that, and the export had no column for it.

**Fix.** `flows` reads the record at the same version, and prints `FULL`. The export has the column `flows_full`, and warns on standard error. The other formats hold no flows.

**Cost.** One more proved read for `flows`.

**Test.** `TestASwitchPastTheLimitOnFlowsIsNamed`.
