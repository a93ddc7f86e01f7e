# A mistyped region escaped its policy

**Found by.** The author of the check on regions (a model), who left it as a limit; see [operator-slips.md](../operator-slips.md).

**How it showed.** A switch in `esat` was routed round the firewall of `east`. It was only listed as uncovered, among regions that rightly are.

**Cause.** The check compared letters and digits exactly, since an edit distance would refuse `dc2` beside `dc1`.

**Fix.** `Network.Slips` finds an uncovered region that is one letter or one swap from a policy's, where numbers and words of one or two letters agree. `init` and `draft` refuse it without `--force`. A region that the plan already has is not asked about again.

**Test.** `TestARegionOneSlipFromAPolicysIsFound` in internal/state/netfile, and `TestAMistypedRegionIsRefused` in internal/cli/operate.

**Cost.** Real pairs such as `lax` and `las` need `--force` once. Two slips in one name, or a slip in a number, still pass, and are only listed.

**Tried and weighed.** A distance of two joins `east` and `west`. Refusing every new region with no policy would catch all slips in a draft, but nothing at the founding, and would make forcing a habit.
