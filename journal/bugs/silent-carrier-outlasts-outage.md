# silent-carrier-outlasts-outage

**Found by** a tester (a model), in the [black-box trial](../black-box-trial.md), before any release had it.

**How it showed.** One controller took applications' writes and never answered, while the other six were killed for 5 s. When they were back, every application stood still for 25 s more,
and its writes in flight ended with `ErrUnconfirmed`. Nothing saved was lost.

**Cause.** The client asked each controller once, and began again only when all had answered. Six had failed at once, and the seventh kept the round open until the write was given up. All later writes waited for that number.

**Fix.** While a round is open, the client asks again those whose failure may pass. A refusal is not asked for again, so each controller still counts once towards the five that end a write.
A time limit on the round would also have done, but it would have to be longer than the 5 s for which an honest controller may hold a call.

**Test.** `TestASilentCarrierDoesNotKeepAWriteFromThoseThatCameBack` in client.
