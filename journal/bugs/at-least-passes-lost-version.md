# at-least-passes-lost-version

**Found by** a model tester of the operator's tools and the clients, at 0359c2ef. The case is in `admitted`.

**How it showed.** An application saved a service at version 39, after the nightly backup. Every disk was lost, and the operators recovered with `--accept-loss`.
`Revision` with `AtLeast(39)` then gave a fresh "not found". It showed in 4 of 4 runs. In 4 of 4 controls the backup had the write, and the read saw it.
In one more run `Route`, `Link`, `Network` and `ListServices` also succeeded, from the controllers and from a mirror, while `At` failed and `IsSaved` gave false.

**Promise.** "A read that is given AtLeast(Version) sees it" (`client.Saved`). The operators accepted the loss, but the read tells the application that its write is in this history, and so that a later write removed the service.
It is a relative of `recovery-hides-lost-writes`, which is about what the operators are told.

**Class.** wrong.

**Cause.** `Client.choose` (client/read.go) takes `atLeast` only as a lower bound on the number, and numbers jump ahead at a recovery.
It never asks the lineage whether that version was given up, as `isSaved` does with `LastKept`.

**Fix.** The read fails if the number lies in the gap that a recovery left.

**Test.** `TestAtLeastAVersionThatWasGivenUpFails` in `client`, and `lab/cases/admitted/at-least-passes-lost-version`.
