# shared-duct-misread

**How it shows.** One link's duct is typed as `a3, rhine` or `Rhine`, and another's as `rhine`. The two may then protect each other, and their services count as protected, though one cut takes both.

**Cause.** Only `;` parted names, and names compared exactly.

**Fix.** A comma or a bar parts names too. A line break is still refused, since it may come from a stray quote that has swallowed rows. Splitting a name that really has a comma can only add shared risks, which shows as a spur. Two names in `links.csv` that differ only in case are refused. Names that differ in punctuation are not, since `1-12` and `11-2` may well be two ducts.

**Test.** `TestASharedDuctIsFoundHoweverTheListIsTyped` and `TestDuctsThatDifferOnlyInCaseAreRefused` in internal/state/netfile.
