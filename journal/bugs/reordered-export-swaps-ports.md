# An export that a graph tool has saved imports with swapped ports

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** NetworkX read a file of `export graphml`, relabelled one node in place and saved it. It wrote that node's edges with source and target the other way round, as it may in an undirected graph.
The case makes that edit itself. `import` then gave each switch the other's port, and said nothing. It showed in 3 of 3 runs, and 2 of 2 controls with the unedited file passed.

**Promise.** `import` "writes nothing if it cannot keep the file's meaning" (P204), and an export's GraphML imports back (P207).

**Class.** wrong. The preview of a draft would show the new wiring, but `init` would not.

**Cause.** `writeGraphML` (cli/read/graphml.go) declares the edges undirected, and only their order says whose `a_port` and `b_port` are. The edges lack the names of `a` and `b`.

**Fix.** An exported edge names its switches as `a` and `b`. The import gives each port to the node with that id or label, and refuses an edge whose names fit neither way, or both.
An earlier release's export has no such names, so nothing can tell that a tool has swapped its ends.

**Test.** `TestAPortStaysOnTheSwitchThatItsEdgeNames` in internal/cli/importer, and the case.
