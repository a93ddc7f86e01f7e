# ditto-marks-drop-policy

**Found by** a model tester of the operator's tools and the clients, at 0359c2ef, from a lead in `leads-desk.md`. The case is in `plan`.

**How it showed.** A typed `policies.csv` had three rows and a column `note`. Two rows had a ditto mark (`"`) there. `init` succeeded with two policies, so traffic from east to west had no firewall.
Its listing has the two, and it warns of nothing, since both regions are still named. It showed in 4 of 4 runs, and 4 of 4 controls with the word `ditto` kept all three.
A note with an unclosed quote, above one that ends in `19"`, did the same. A spreadsheet quotes such cells, so it takes a file that was typed or written by a script.

**Promise.** Cairn refuses slips that would take a firewall out of routes, and `init` and `plan draft` "refuse input that would silently drop a policy".

**Class.** packet.

**Cause.** To CSV the two marks enclose one cell, which holds the next row. `ScanTable` (netfile/table.go) never looks into a column that is not read.
A cell of several lines could be refused if one of them fills every required column, as `rowAbove` does for titles. All four tables are read this way.

**Fix.** Every table refuses a cell with a later line that is a row. A true note of that shape is refused too, and the message says what to change.

**Test.** `TestStrayQuotesSwallowNoRow` in `internal/state/netfile`, and `lab/cases/plan/ditto-marks-drop-policy`.
