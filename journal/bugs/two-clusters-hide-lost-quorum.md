# A sound cluster outvoted a broken one in every alert

**Found by** a tester (a model), who had one Prometheus scrape two clusters.

**How it showed.** One cluster lost its quorum, and nothing paged.

**Cause.** The rules counted and took medians over the whole job.

**Fix.** `cairn:member` has one series for each controller, labelled with its cluster, and every rule and panel joins with it. The cluster is the target's label `cluster`. Targets with none go by the ID that they serve in `cairn_cluster_info`.

**What was rejected.**

- A plain `by (cluster)`. Where targets have no such label, a liar serves one, is then a whole cluster, and pages on its own word. It also does nothing for operators who set no label.
- The served ID alone. A controller that is down, or of the last release, serves none, and a liar can join another cluster's liars.

So a cluster that only its own members name needs four of them, which is the least size of a cluster, and is set apart only if four others remain. A lone cluster of seven is thus never split, not even during an upgrade.

**What is left.** With no label, four liars (in a cluster of 13 or more) can pass for a cluster, and a lone cluster of eight or more is judged as two in the middle of the upgrade to this release. A label `cluster` that differs by site splits a cluster, which pages too often, but hides nothing.

**Test.** `deploy/alerts_test.yml`, and `lab/cases/ops/two-clusters-hide-lost-quorum`.
