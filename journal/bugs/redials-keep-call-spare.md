# redials-keep-call-spare

**Found by** the last tester (a model), by reading the change that lets a call's grace grow with the switch's wait. It was shown only in a unit test, and was in no release.

**How it showed.** After a wait of 5 s, one home held each handshake for a second and hung up. The switch's call to another home was still a spare one 30 s later.
With the fixed grace of 100 ms that came before, the test's spare call is made pressing. A home lets spare calls in at a sixteenth of its rate while it has a backlog, so this can lengthen
[backlog-after-outage](backlog-after-outage.md) for the switches of a lying home. With no backlog a spare call is answered, and nothing is lost.

**Cause.** In `agent/calls.go` the grace ran from the last pressing call, also one that only replaced a failed one. Once the grace was longer than a home's
round of failing and being dialled again, it never ended. A connection that opened started it again too, so by the code a home that answered and then hung up did the same.

**Test.** `TestAHomeThatKeepsHangingUpHoldsUpNoOtherCall` in `agent`.

**Fix.** At first, only a wait's first pressing call and first connection started the grace again. That left one wait in five fields. There is now no grace, since [the homes put the backups off](../backup-calls.md).

**With no sessions.** The calls and their tests are gone, since a restart needs no handshake. `TestARestartedControllerCarriesItsShareAtOnce` in lab/sim and `TestASwitchWhoseHomesAreGoneFindsAControllerWithinASecond` in internal/switches/reporter hold the outcome.
