# old-undrain-ends-nothing

**Found by** a model, as a tester who wrote none of the code, on the real programs. It is new since 17bc9f12. **Area:** operators.

**How it showed.** Under rules version 5, the `cairnctl` of 17bc9f12 ran `undrain --duct`. It printed `- drain a:1 - c:1` and "Change ... is certified", and exited with 0. The duct stayed drained, as it would for up to 30 days.
`undrain SWITCH PORT` does the same. The manual has every `cairnctl` upgraded first, but says that an old one then "cannot draft a change".

**Cause.** The old program drops a drain's duct as it decodes the head, so it names the links' own drains. `editDrains` takes an undrain that matches no drain. Only the operators' changes are refused for being drafted under earlier rules.

**Fix** (another model). Under rules 5, `Admit` refuses an on-call change with an undrain that matches no listed drain. The present `cairnctl` sends none.

**Test.** `TestAnUndrainThatWouldEndNothingIsRefused` in internal/cli/change, and the case `saved/old-undrain-ends-nothing`.

**Cost.** While the plan lists a duct's drain that has run out, an old `cairnctl` cannot drain either, since it tries to clear that away. The controllers' error says to upgrade it.
