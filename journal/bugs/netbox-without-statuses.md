# A NetBox export with no statuses had its planned cables imported

**Found by.** The fixer of [sorted-rows-dropped](sorted-rows-dropped.md) (a model), among machine-made variants of the import formats. A later fixer (a model) ran it on the real `import`.

**How it showed.** An export gave one link, and named a planned cable as left out. With its column Status cut, it gave two links, and the summary said nothing of statuses.

**Cause.** An empty or missing status was read as connected. That is NetBox's default for a cable that is being imported. But an exported cable always has a status, so there the file has lost it.

**Fix.** An export's row with no status is refused, with the way to export it whole. In a file with the columns of NetBox's import the default stands, and the summary counts the cables that took it.

**Test.** Two inputs of `TestWhatCannotBeKeptIsRefusedWithItsLine`, and "import columns with no status", in internal/cli/importer.

**Cost.** An export from a table whose Status column was hidden must be made again. Two older tests had such files, and were given the column.
