# A link's capacity was 0, which means no limit, everywhere but in the whole network

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A program that followed a mirror lost a link's capacity at its first flap. A new capacity was in no watch or `diff`, and `link --json` always gave 0.

**Cause.** Four places described a planned link, and only one filled in the capacity. [Ducts](duct-change-unseen.md) had the same bug, and that fix added a line to each place.

**Fix.** `lookup.Planned` fills in both for whoever holds the plan, and `lookup.Detailed` for a proof. A proof holds the capacity from rules 5 on, since only then must every controller know how to prove it. To take it where it is offered and do without it elsewhere would have let a liar hide a capacity.

**Test.** `TestALinksCapacityIsInItsDifferences`, `TestAProofMayLackOnlyWhatItsRulesLetAControllerNotKnow`, and `lab/cases/answers/capacity-read-as-unlimited`.

**Cost.** One more record in the proof for each link. Until the upgrade is finalized, `link` and `switch` still give no capacity.
