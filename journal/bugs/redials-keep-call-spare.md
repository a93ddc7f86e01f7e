# redials-keep-call-spare

**Found by** the last tester (a model), by reading the change that lets a call's grace grow with the switch's wait. It was shown only in a unit test, and was in no release.

**How it showed.** After a wait of 5 s, one home held each handshake for a second and hung up. The switch's call to another home was still a spare one 30 s later.
With the fixed grace of 100 ms that came before, the test's spare call is made pressing. A home lets spare calls in at a sixteenth of its rate while it has a backlog, so this can lengthen
[backlog-after-outage](backlog-after-outage.md) for the switches of a lying home. With no backlog a spare call is answered, and nothing is lost.

**Cause.** In `agent/calls.go` the grace runs from `movedAt`, which each new pressing call sets, also one that only replaces a failed one. Once the grace is longer than a home's
round of failing and being dialled again, it never ends. A connection that opens sets it too, so by the code a home that answers and then hangs up does the same.

**Test.** `TestAHomeThatKeepsHangingUpHoldsUpNoOtherCall` in `agent`.

**Fix.** In one wait, only the first pressing call and the first connection start the grace again, besides each call that is made pressing. The test now has both kinds of home, and fails without the fix.

**Cost.** None seen: [cost-of-fixes.md](../cost-of-fixes.md) has the backlog with this fix. No tester has tried to break it yet.
