# export-raises-floor

**Found by** a tester of the operator's tools (a model), as a lead. An engineer (a model) showed it on the real programs.

**How it showed.** In a folder from `export csv`, a row with the cost 17 and the floor 10 was drafted as `floor 10 -> 17`, with no objection. That is the row of a link whose driver has raised its cost, which would be quarantined when the cost fell again.
The row was edited to look so; no driver raised the cost in that run.

**Cause.** In an export `cost` is the cost in force, and in a network folder it is the floor. The column `floor` was not read.

**Fix.** `plan draft` objects to a row whose cost is above its `floor`, unless the plan has that floor already, and points to `plan export`.

**Not taken.** Reading `floor` in place of `cost` would pass over an operator's edit of `cost` without a word. Nothing in the row tells such an edit from a link's own cost, so it gets the objection too.

`init` [only names such links](changelog-omits-new-refusals.md), and `import` gives an edge of `export graphml` its floor, and lists the lines.

**Test.** `TestALinksOwnCostDoesNotBecomeItsFloorUnasked` and `TestAnExportedLinkComesBackWithItsFloor`.
