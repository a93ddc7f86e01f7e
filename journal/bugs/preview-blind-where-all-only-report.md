# A preview counted no lost service where all switches only report

The case `plan/preview-ignores-constraints` found this after the change to source routes. It was never released.

The desk took a link to be shut if either end did not say that it forwards. In a network whose agents all only report, no service then had a way before a change, so none was lost by it. The preview said `lost 0`, and `apply` and `drain` had no objection about services. The other cases on that rig could not have seen a lost service either.

**Fix.** As in the last release, such a link is shut only if its two ends differ. A path from a switch that forwards still cannot enter one that does not.

**Test.** `TestAPreviewCountsALostServiceAmongSwitchesThatAllOnlyReport` in internal/cli/operate, and that case.
