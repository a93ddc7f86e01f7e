# Ditto marks in the first column still drop a policy

**Found by** a model tester of the fixes, at 0effc1ae, by reading the fix of `ditto-marks-drop-policy`. The case is in `plan`.

**How it showed.** A typed `policies.csv` had three rows, and `note` as its first column. Two rows in turn had a ditto mark (`"`) there. `init` succeeded with two policies, so traffic from east to west had no firewall.
It showed in 2 of 2 runs, and 2 of 2 controls with the word `ditto` kept all three.

**Promise.** `init` and `plan draft` refuse input that would silently drop a policy. The changelog says that stray quotes which would hide a row are refused.

**Class.** packet.

**Cause.** `swallowsRow` (netfile/table.go) looks only at a cell's later lines. Here the cell is `,east,west,firewall` and a line break: the hidden row is its first line, and `later` is empty, so `strings.Lines` gives nothing. Its `place > 0` also leaves the first column out.

**Fix.** The cell's first line counts too: a record is refused if it would be two rows without the quotes.

**Test.** `TestStrayQuotesSwallowNoRow`, and `lab/cases/plan/first-column-ditto-drops-policy`.

**Test.** `lab/cases/plan/first-column-ditto-drops-policy`.
