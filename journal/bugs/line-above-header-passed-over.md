# line-above-header-passed-over

**Found by** a tester (a model) who read the table reader while making the column `prefix` optional.

**How it showed.** A line that stood above the header of a `services.csv`, as after sorting, was taken for a title with no word. `service apply --prune` would then remove it. Two stray quotes likewise hid the lines between them. And a file of lines alone was refused unless it had an empty `prefix` column.

**Cause.** A row was known by its filling every required column, and a line leaves `prefix` empty.

**Fix.** The column `type` stands in for `prefix`, in the header and in a row.

**Test.** `TestALineNeedsNoPrefixToBeARow` in internal/state/netfile.
