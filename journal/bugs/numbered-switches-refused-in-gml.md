# GML with numbered switches is refused

**Found by** a tester (a model) of recent fixes, at 87562db2.

**How it showed.** A GML file had the ids 0, 1 and 2, the labels 1, 2 and 3, and an export's keys `a`, `a_port`, `b` and `b_port`. `import` said that `a` and `b` "do not tell which of its ends has which port; correct them", though they are correct.
The script writes the file; no graph tool was run. It showed in 2 of 2 runs. In 2 of 2 controls the names were s1, s2 and s3. The sixth release imports the same file, so this is a regression.

**Promise.** P204: `import` reads GML. **Class:** refusal.

**Cause.** `wirer.orient` (`internal/cli/importer/links.go`, 24b17dde) matches a name against ids and labels at once. The name `1` is one end's label and the other's id, so the edge is both straight and crossed. The labels alone settle it.

**Fix.** The labels decide, and the ids only if those cannot.

**Test.** `TestASwitchsNameMayBeAnothersID` in internal/cli/importer, and the case.
