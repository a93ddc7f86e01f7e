# The changelog omits three new refusals

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** These commands succeed with the `cairnctl` of 13b75d06, and now exit with 1. It showed in 3 of 3 runs, and 2 of 2 controls with the released program passed.

- `plan draft --policy west,east,firewall`, as a plan's first policy, when there is a third region.
- `plan draft --switch`, for two switches in a new region.
- `init` from a folder in the form of `export csv`, with a cost above its floor. The released manual says "`init` takes that cost as the floor".

**Promise.** A script that follows the released manual keeps working, unless the changelog gives the step. It names only `init`, and only for regions.

**Class.** refusal

**Cause.** `CheckNames` applies `Undeclared` to drafts too, and `init` has gained `CheckFloors`. The error advises a row `north,north,none`, but a draft by flags has no folder, and `--policy north,north,none` is refused. Only `--force` is left.

**Fix.** `init` takes such a cost as the floor again, and names the links. The two drafts are still refused, since that check keeps a mistyped region from going round its firewall. `--policy` now takes the row that the error advises, and the changelog gives the step.

**Test.** `TestAFlagSaysThatARegionRightlyHasNoPolicy` and `TestALinksOwnCostDoesNotBecomeItsFloorUnasked` in internal/cli/operate, and the case. The second demanded the refusal of `init`, and now demands its note.
