# policy-file-passed-over

**Found by** a reviewer (a model), with the real `init`.

**How it showed.** A cluster was founded with no policy from `policies.csv.gz` or `policies.json`. A switch in `eeats` escaped the policy for `east`.

**Cause.** The checks listed the endings of tables, and the typing errors that they knew.

**Fix.** Anything that has a missing table's word in its name is refused, and for policies and services so is a second file. A switch that is alone in a new region which no policy names is an objection, however the region is spelt, unless it is a firewall.
A row with the role `none` declares a region. A new link at `7` is an objection where the switch has or had one at `07`.

**Test.** `TestPoliciesUnderANearNameAreNotPassedOver` and `TestASecondFileOfPoliciesIsNotPassedOver` in internal/state/netfile.
`TestASwitchAloneInARegionThatNoPolicyCoversMustBeMeant` and `TestAPortThatLosesItsZerosIsNoticed` in internal/cli/operate.

**Weighed.** A check of every uncovered region was [once built and taken out](mistyped-region.md), as it refused transit regions and could be answered only by `--force`. This one passes a region of two switches, and the folder can answer it.
`TestARegionThatRightlyHasNoPolicyNeedsNoForce` now has two switches in its region.

**What is left.** Two switches with the same gross slip pass, and are only listed. In a first plan, `07` saved as `7` leaves no trace.

The four tables were each saved again in 45 to 58 ways, as spreadsheets and people might. None was misread.
