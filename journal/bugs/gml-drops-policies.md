# An import of GML dropped the graph's policies

**Found by** a model tester of the operator's tools, as a lead.

**How it showed.** NetworkX turned Cairn's GraphML into GML, with its `policies`. `import` left them out, and said nothing.

**Cause.** Only the reader of GraphML took that attribute.

**Fix.** The reader of GML takes it too.

**Test.** `TestAGMLFileKeepsItsPolicies` in `internal/cli/importer`.
