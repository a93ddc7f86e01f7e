# stale-mirror-denies-new-key

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** answers.

**How it showed.** A mirror was cut off, and a reader was then added to the plan. The mirror's refusal gave `ErrDenied`, on which a program stops for good.

**Cause.** The refusal said to try again only if the mirror had never been fresh.

**Fix** (another model). It says so whenever the mirror is stale.

**Cost.** A key that really was removed goes on trying a stale mirror. It is refused each time.

**Tests.** `lab/cases/answers/stale-mirror-denies-new-key`; `TestAWatchOutlastsAMirrorThatHasYetToLearnOfItsKey`.
