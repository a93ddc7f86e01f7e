
**Test.** `lab/cases/ovs/widened-bar-stops-operators-flows`.
