# A mistyped region escaped its policy

**Found by.** The author of the check on regions (a model), who left it as a limit; see [operator-slips.md](../operator-slips.md).

**How it showed.** A switch in `esat` was routed round the firewall of `east`. It was only listed as uncovered, among regions that rightly are.

A first fix refused a region that was one letter or one swap from a policy's. The next fixer (a model) showed on the real `init` that `esta` still founded a cluster, with its switch under no policy.

**Cause.** A region that no policy names was taken to be meant so, unless its spelling looked wrong. But a folder with a slip and one with a rightly uncovered region can be the same bytes, so no rule of spelling is exact.

**Fix.** Spelling is no longer asked. In a network with policies, `change.CheckNames` objects to every new region that none names, and lists them all. `init` and `draft` refuse it without `--force`. Regions
that were accepted are asked about again when a policy names some region for the first time, since that may be the one that they were meant for. A switch that meets every policy by its own role needs none, so a
region of firewalls passes.

**Test.** `TestARegionWithNoPolicyIsRefusedHoweverItIsSpelt` and `TestAMistypedRegionIsRefused`, in internal/cli/operate.

**Cost.** A region that rightly has no policy needs `--force` once, which the fourth release did not ask. The generated networks and the examples in the docs have no such region. Three of the project's own tests set one up, and the lab's network for Open vSwitch has one, of transit switches.
A slip that gives the name of another real region still passes; the preview shows the move.

**Tried and weighed.** A distance of two joins `east` and `west`, and misses a slip in a number. The first fixer had turned down the exact rule as making a habit of `--force`, but regions are added seldom.
A flag that names each uncovered region would be stricter, and is one more option.
