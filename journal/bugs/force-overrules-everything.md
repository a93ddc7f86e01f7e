# force-overrules-everything

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A draft was refused for a region's name. A colleague then added a policy. The same draft with `--force` removed it.

**Cause.** `--force` was one bit, and an objection only text.

**Fix.** Each objection names its harms, and `--force` covers those of the command's last refusal. See [consent](../consent.md).

**Test.** The three tests named `TestForce...` in `consent_test.go`, and the case.
