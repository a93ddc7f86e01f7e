# A renewal of the tags sells the room of a service that is down

**Found by** a model, as a tester who wrote none of the code, in the first form of [renewing tags](../renewing-tags.md), before any release.

**How it showed.** A link was down when a key was removed. On its return another link was at 120%, and a bystander was stopped.

**Cause.** The waypoint's rule was removed for its old tag, and the ledger counts the next leg by that rule.

**Fix.** Only the egress rule is removed. Nothing is delivered without it.

**Test.** `TestAServiceThatIsDownKeepsNoFormerTag` in internal/controller/paths.
