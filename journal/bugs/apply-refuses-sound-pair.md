# apply-refuses-sound-pair

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** applications.

**How it showed.** A sound file was refused each time: one half of a new pair took a prefix that another service gave up.

**Cause.** The rows were ordered, and then cut into writes by a step that pulled a pair's second half forward.

**Fix.** A pair takes its place in the order as one, and the cut never reorders.

**Test.** `TestApplyTakesAnySoundFileOfPairs` in internal/cli/provision, and the case.

**Cost.** None.
