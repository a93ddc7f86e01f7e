# Rows above the header were taken for titles

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** A policies.csv that was sorted together with its header lost `east,west,firewall`, with no warning.

**Cause.** Every line above the header was discarded.

**Fix.** A line there that fills every required column is refused, with its line and the header's. This is in the one reader of tables, so it holds for cards and imports too.

**Test.** `TestARowAboveTheHeaderIsNoTitle`, in internal/state/netfile.

**Cost.** A title that fills all those columns is refused as well, and the message says to delete it. A line that lacks a required cell is still a title.

**Tried and weighed.** Reading such lines as rows would have to tell a mistyped row from a title, and would drop it in silence again.

I then ran 334 machine-made variants of the four network files and the four import formats. None was misread in silence, but for the known case of a port written as `12.0`, which names another port, and a NetBox export whose statuses were removed, in which a planned cable counted as connected. Both are now refused: see [port-saved-as-decimal](port-saved-as-decimal.md) and [netbox-without-statuses](netbox-without-statuses.md).
