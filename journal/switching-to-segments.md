# What the switch-over must still wire

`controller/paths` and `state/fabric` are tested on real views, and nothing calls them yet. This is what is left on the controllers' side.

| Where | What |
|---|---|
| `controller/dispatch` | Use `paths.RoundAt` and `paths.Deriver`, which decides nothing before rules 4. `laying.go` has no counterpart: new services get at most 1,024 searches a round, whatever the log's delay. See in a drill whether that will do. |
| Decisions | A seal does not say which rules it was derived under. An old agent must ignore a change of entries, and today the deriver only sends none to a switch that has not reported `Forwards`. |
| Counts and metrics | `paths.Summary` has no count of protected services. `fabric.Status` for all 200,000 takes 6 to 12 s of one core, so the census needs a sample, a cache or an index. Wrong gates are not counted. |
| `query`, `client`, `mirror`, `trace`, `audit` | Use `fabric.Status`, whose `Path` is the row of `paths.csv`. The API's reasons need mapping. A fabric needs a view with the seed and the switches' entries. Listings of flows show an entry as an empty flow of table 254. |
| Grants | An application's service with no first port needs a site with the port `hand-over`, if a stricter policy leads into its last region. The lab's grant needs one, the terms need a word for it, and previews do not know the rule. Move it into `lawful.Terms.Ends`. |
| `view/numbers.go` | Tombstones name the old ingress flow, so they now free a number on the acknowledgement alone. Tags bind a service's ends, so they could go under rules 4, with the barriers. Stored blocks still need the old key. |
| The reporter | After a boot, `Forwards` must come no later than the links. Otherwise those count as shut, and their services move. |
| The lab | The checker rebuilds the seed, the numbers and the entries under the root, and follows no header yet. The simulated switches need `segment.Decided`. No drill has yet put an entry through the checker. |
| Bandwidth | Every new path comes from `work.find` or `routers.between`. Admission also needs an order across one round's searches, which now run at once. |
| Ethernet lines | `segment` has them. `fabric.ClaimOf`, the order of claims and a path for both directions do not. |
| Dead waypoints | A new chain takes two rounds, so measure `unbypassed_ms` for a dead firewall in a drill. |
| The manual | `reference/paths.md` and `using/constraints.md` describe the old deriver. [chains-and-tags](chains-and-tags.md) lists what is narrower. The threat model needs [the seed](adjacency-numbers.md#the-seed). |
