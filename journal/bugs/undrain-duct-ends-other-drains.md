# undrain-duct-ends-other-drains

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** operators.

**How it showed.** A link lay in two ducts, and two crews drained one each. The first crew's `undrain --duct` ended the link's drain, and a service returned to the duct that was being dug up.

**Cause.** A link had one drain, which did not say what it was for. So a second drain also took over the first, and either crew's `undrain` ended both.

| Option | Verdict |
|---|---|
| Tell the drains apart by their ends and reasons | Two ducts may have the same links, and a drain that was taken over has left no trace. It serves only until an upgrade is final. |
| Refuse a drain that overlaps another | The second crew then works under a drain that the first may end. |
| Name the ducts in the reason, or in the end's microseconds | It needs no new rules. But a reason is the user's text, and has 120 bytes. |
| **A link has a drain for each duct, and one of its own** | Chosen. It needs rules version 5. |

**Fix.** A drain's target has a duct. Every reader of drains already asked whether any covers a link, so only their order and one metric changed. `undrain` ends the drain that it names, and lists those that remain.
If there is no such drain it offers to end the others, by `--force`.

**Test.** `TestCrewsEndOnlyTheirOwnDrains` in internal/cli/operate, `TestUnderRules4NoDrainNamesADuctAndAnUndrainObjectsToDoubtfulOnes` in internal/cli/change, and the case.

**Cost.** A link in two drained ducts counts twice among the 384 drains. A duct's drain from before the upgrade was final needs `--force` to end. Until then, a duct's drain still takes over a link's shorter one.
