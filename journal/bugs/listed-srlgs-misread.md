# listed-srlgs-misread

**Found by** a model tester of the operator's tools and the clients, at 0359c2ef, from a lead in `leads-desk.md`. The case is in `plan`.

**How it showed.** A GraphML file gave two parallel links the `srlg` values `[101, 102]` and `[102]`, as Python prints lists. `import` wrote the ducts `102];[101` and `[102]`, and said nothing of them.
`service status` then called a service `protected`, by a link in the same duct. It showed in 4 of 4 runs. In 4 of 4 controls, with no brackets, the service was on a spur.
An ONOS annotation that is a JSON list became the one duct `[101 102]`. `102 103` and `102.0` also became other ducts than `102`.

**Promise.** `import` "writes nothing if it cannot keep the file's meaning", and a bypass shares no risk with its link.

**Class.** wrong.

**Cause.** `graph.addEdge` (cli/importer/graph.go) gives the text to `ParseDucts`, which parts names at `;`, `,` and `|`, and takes brackets as letters. `onosAttributes` prints a list with `fmt.Sprint`.

**Fix.** The import unwraps printed lists, parts numbers at spaces and drops `.0`. It also joins the ducts of all keys, where it took only the first.

**Test.** `TestAListOfDuctsReadsAlikeHoweverItIsPrinted` in `internal/cli/importer`, and `lab/cases/plan/listed-srlgs-misread`.
