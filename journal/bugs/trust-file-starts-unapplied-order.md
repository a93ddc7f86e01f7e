# trust-file-starts-unapplied-order

**Found by** a tester (a model), on real controllers.

**How it showed.** Nobody lied, and nobody ran `recover apply`. One survivor restarted with the order's trust file, and began the epoch with four newcomers. The old cluster went on behind a cut, and both saved drains.

**Cause.** A start entered any newer epoch of its trust file. The promises were kept beside the order, and only `recover apply` looked at them.

**Fix.** A member follows its trust file only as far as `Lineage.InForce`, which goes by [consents and renunciations](../deciding-an-order.md). A newcomer takes the order, and casts no vote until it has them.

**Test.** `TestATrustFileMovesNobodyIntoAnOrderThatIsNotInForce`, and the case of this name.
