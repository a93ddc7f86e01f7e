# redials-keep-call-spare

**Found by** the last tester (a model), by reading the change that lets a call's grace grow with the switch's wait. It has been shown only in a unit test, and its cost on real programs is not measured.

**How it showed.** After a wait of 5 s, one home held each handshake for a second and hung up. The switch's call to another home was still a spare one 30 s later.
With the fixed grace of 100 ms that came before, the test's spare call is made pressing. A home lets spare calls in at a sixteenth of its rate while it has a backlog, so this can lengthen
[backlog-after-outage](backlog-after-outage.md) for the switches of a lying home. With no backlog a spare call is answered, and nothing is lost.

**Cause.** In `agent/calls.go` the grace runs from `movedAt`, which each new pressing call sets, also one that only replaces a failed one. Once the grace is longer than a home's
round of failing and being dialled again, it never ends. A connection that opens sets it too, so by the code a home that answers and then hangs up does the same.

**Test.** `TestAHomeThatKeepsHangingUpHoldsUpNoOtherCall` in `agent`.

**Considered, and not built.** Only the making of a call into a pressing one should start the grace again. That changes how many handshakes follow an outage, and there was no time to measure it at full size.

**Open.**
