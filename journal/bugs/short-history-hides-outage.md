# short-history-hides-outage

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** answers.

**How it showed.** There was no quorum for 35 s, and a service carried nothing. Its history for 5 to 15 s into that said `protected`, though a longer span called the same seconds `unknown`.

**Cause.** The time with no version was measured to the end of the span, and not to the next version.

**Fix** (another model). A walk through the archive returns the time of the version that follows it, and the history measures to that. It costs nothing, since the walk had read that version.

**Tests.** `lab/cases/answers/short-history-hides-outage`; `TestAShortSpanInALongLullIsUnknown`.
