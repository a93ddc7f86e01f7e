# liar-starts-unapplied-order

**Found by** a tester (a model), on real controllers.

**How it showed.** One lying survivor entered an order that nobody had applied. Five newcomers voted with it, while the old cluster went on. Both saved drains.

**Cause.** A newcomer took the view's arrival for proof that the order had been applied. Its trust file holds no promise.

**Fix.** No member votes under an order that has no block until it holds every promise and enough [consents](../deciding-an-order.md). Members show each other theirs with each heartbeat.

**Test.** `TestOneSurvivorBeginsNoOrderThatWasNeverApplied`, and the case of this name.
