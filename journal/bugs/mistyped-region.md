# A mistyped region escaped its policy

**Found by.** The author of the check on regions (a model), who left it as a limit; see [operator-slips.md](../operator-slips.md).

**How it showed.** A switch in `esat` was routed round the firewall of `east`. It was only listed as uncovered, among regions that rightly are.

**Cause.** The check compared letters and digits exactly, since an edit distance would refuse `dc2` beside `dc1`.

**Fix.** `Network.Slips` finds an uncovered region that is one letter from, or has the same letters as, a policy's, where numbers and words of one or two letters agree. `init` and `draft` refuse it without `--force`. A region that the plan already has is not asked about again.

**Test.** `TestARegionOneSlipFromAPolicysIsFound` in internal/state/netfile, and `TestAMistypedRegionIsRefused` in internal/cli/operate.

**Cost.** Real pairs such as `lax` and `las` need `--force` once. Two wrong letters in one name, or a slip in a number, still pass, and are only listed.

**Tried and weighed.** A distance of two joins `east` and `west`. Refusing every new region with no policy would catch all slips in a draft, but nothing at the founding, and would make forcing a habit.

A later fixer (a model) showed on the real `init` that `esta` passed, as the first rule knew only one swap. It built the exact rule: every new region with no policy needs `--force`. Another model took that out again.
It refused right networks that the fourth release takes, such as one with a transit region. It broke three of the project's tests and a tester's script within the hour, and the `--force` that it asked for also
skips the guards on drains and stale folders. A folder with a slip and one with a rightly uncovered region can be the same bytes, so the signers' list of such regions stays the last check.
`TestARegionThatRightlyHasNoPolicyNeedsNoForce` holds to that.

**Narrowed since:** see [policy-file-passed-over](policy-file-passed-over.md).
