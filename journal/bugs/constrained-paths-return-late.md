# constrained-paths-return-late

**Found by** the model that wrote [diverse-pairs](../diverse-pairs.md), as a limit of that design. Another model then reproduced it.

**How it showed.** A cheaper route opened for 2,048 services with constraints. Ten seconds later 1,048 were still on the dearer one.

**Cause.** `conform` reviews four such services in a tick.

**Open.**

**Test.** `TestManyConstrainedPathsReturnToTheirRoutesWithinTenSeconds`.

**With source routes.** Fixed. A tick reviews up to 128 such services. The test is now in internal/controller/paths, and passes.
