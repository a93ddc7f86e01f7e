# A displaced service showed as "was X, now X"

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** An operators' service displaced an application's. `diff` and `watch` printed the same text twice, and `trace` said that there was no such service.

**Cause.** The text was made from a hand-picked list of fields, which lacked this one. The message did not say whether the service had been displaced before.

**Fix.** A difference has `was_displaced`, and the text names both states. For a link, a switch or a flow whose two summaries are alike, the fields that differ are found by reflection and printed, so no later field can be left out in this way. `trace` says why such a service has no packets.

**Test.** `TestADifferenceSaysWhatDiffers` in `internal/cli/read`, and `lab/cases/clients/watch-hides-displacement`.
