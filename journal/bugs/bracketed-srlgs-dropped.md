# A GML list of shared risk groups is dropped

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** A typed GML file had `srlg [101, 102]` on one link and `srlg [102, 103]` on another. `import` wrote no ducts, and said nothing of them. `service status` then called a service `protected`, by a link in the same duct.
It showed in 3 of 3 runs. In 2 of 2 controls the lists were in quotes, and the service was on a spur. `srlg [ 101 102 ]` is dropped too.

**Promise.** docs/reference/files.md reads "all that `duct` and `srlg` name in either direction, also as a list in brackets". `import` "writes nothing if it cannot keep the file's meaning" (P204).

**Class.** wrong. It is a relative of listed-srlgs-misread.

**Cause.** `gmlParser.item` (cli/importer/gml.go) skips every inner list of a node or an edge, even under a key that the import reads. It takes `101,` for a key and `102` for its value.

NetworkX writes a list to GML by repeating the key, and such a file is refused. It writes a missing number as `nan`, which becomes a duct that all such links share.

**Fix.** A list is skipped only if its key means nothing to an import. One of ducts is read if it holds numbers or quoted names. Any other is refused, as is a list for a cost, a port or a role, which was dropped in the same way. An unquoted `nan` is no duct.

**Test.** `TestAGMLListIsReadOrRefusedUnlessItsKeyMeansNothing` in internal/cli/importer, and the case.
