# A drain that is forced by its other end overrules unseen harm

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** `drain b 2` was refused, since it would strand s1. The service s2 was added. `drain c 1 --force`, which is the same link, then stranded both.
It showed in 3 of 3 runs. In 2 of 2 controls both commands named the same end, and the second was refused again.

**Promise.** docs/reference/plan.md: `--force` overrules only the objections of the last refusal of "a `drain` of the same target". docs/operating/changes.md: "Name either end of the link".

**Class.** drop. It is a relative of force-overrules-everything.

**Cause.** `refusal` in `onCall` (cli/operate/drain.go) names the file of objections by the typed arguments, and not by the target that `Aim` gives.

**Fix.** The file is named by the link, as the plan has it. That costs a drain one more read.

**Tests.** `TestForceForALinkIsTheSameByEitherEnd`, and the case.
