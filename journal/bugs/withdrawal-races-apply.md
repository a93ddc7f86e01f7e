# withdrawal-races-apply

**Found by** a tester (a model), on real controllers.

**How it showed.** c7 told `recover withdraw` that it had not entered. `recover apply` then moved it, while the withdrawal lifted the others' seals. Both epochs saved drains.

**Cause.** The answer was neither signed nor recorded.

**Fix.** The answer that counts is one of the [consents and renunciations](../deciding-an-order.md), which a survivor writes in its seal before it gives it.

**Test.** `TestASurvivorThatHasRenouncedAnOrderNeverTakesItUp`, and the case of this name.
