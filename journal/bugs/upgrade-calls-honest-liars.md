# A new client called the seventh release's controllers liars

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Before the controllers were upgraded, `link`, `switch` and `flows` said that they had lied, which is the manual's ground for evicting one.

**Cause.** Their proofs end before the links' ducts, and a proof that was cut short counted as a lie.

**Fix.** If the proof itself shows rules older than 4, it may end just there. The client then asks another controller, blames nobody, and says that the controllers must be upgraded first. Under later rules the same proof is a lie.

**Test.** `TestAProofMayLackOnlyWhatItsRulesLetAControllerNotKnow`, and `lab/cases/answers/upgrade-calls-honest-liars`.
