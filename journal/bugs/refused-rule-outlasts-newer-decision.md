# refused-rule-outlasts-newer-decision

**Found by** a property test of the deriver, with a modelled switch, before any release. It was not shown on a bridge.

**How it showed.** An egress's rule waited for room in a full table, and its service was then removed. The next decision freed some room, and the stale rule went in and delivered for one more commit.

**Cause.** The agent offered a refused entry for a minute. Such an entry is not in the view, so the controllers cannot remove it.

**Fix.** Each decision ends the wait of every refused entry that it does not set again. One that is refused in the very pass that the decision overtakes is not yet known to wait, and lasts until the next.

**Test.** `TestAnEntryThatTheBridgeCannotHoldIsReplacedAsIfGoneAndInTheEndGivenUp`.
