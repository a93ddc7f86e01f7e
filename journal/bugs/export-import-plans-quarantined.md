# Export and import planned a quarantined link

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** An unplanned cable came back from `export graphml` and `import` as an ordinary link at cost 1, and a draft moved routes onto it.

**Cause.** The exports mark such a link under `why`, and neither reader looked.

**Fix.** The import leaves it out and names its line. A link that is quarantined for a cost below its floor had the same hole, as its cost became the new floor; it now gets its floor. A links.csv from `export csv` is refused at any quarantined row, with the two ways to go on.

**Test.** `TestAnImportKeepsTheFilesMeaning` in internal/cli/importer, and `TestExportsReadBack` in internal/cli/read. The second had asserted that the quarantined link came back.

**Cost.** A folder that was exported with a quarantined link needs one edit before it can be drafted from.

**Tried and weighed.** A `floor` of 0 alone was not taken as the mark: in other people's files that column may be a building's.
