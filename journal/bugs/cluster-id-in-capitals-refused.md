# cluster-id-in-capitals-refused

**Found by** a tester (a model) who wrote none of the code, on the real programs.

**How it showed.** A caller gave its cluster's id in `Cairn-Cluster` in capital hexadecimal, and was told that the mirror follows another cluster.

**Cause.** `only` in internal/mirror compared the texts.

**Fix.** It ignores case.

**Tests.** `TestAClustersIdMayBeInCapitals`, and `lab/cases/answers/cluster-id-in-capitals-refused`.
