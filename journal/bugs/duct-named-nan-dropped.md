# An import drops a duct that is named NAN

**Found by** a tester (a model) of recent fixes, at 87562db2.

**How it showed.** Two links shared the duct `NAN`. `export graphml` wrote it, and `import` of that file gave links with no duct, and said nothing. Two links in one duct then pass for diverse.
It showed in 2 of 2 runs. In 2 of 2 controls the duct was `LYS`, and was kept. The sixth release keeps `NAN`, so this is a regression.

**Promise.** P207: an export's GraphML imports back. P204: `import` prints what it left out. **Class:** wrong answer, for one name.

**Cause.** Since 24b17dde, `ductList` (`internal/cli/importer/ducts.go`) takes `nan` in any case for an empty cell, also under a key of type string, and notes nothing.

**Fix.** Only GML's unquoted number stands for no duct. Elsewhere `nan` is a name, which at worst makes links share a risk.

**Test.** `TestAGMLListIsReadOrRefusedUnlessItsKeyMeansNothing` in internal/cli/importer, and the case.
