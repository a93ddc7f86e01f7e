# order-from-the-future

**Found by** a tester of recoveries (a model), before the release.

**How it showed.** By reading. An order from a desk whose clock was a year ahead would be good for a year, and with `--accept-loss` it gave up a year that was yet to come. No later version could void it. A clock in the year 2250 used up the numbers, so that no recovery could ever follow.

**Cause.** The start, the expiry and the end of the loss all come from the drafter's clock, and nobody held that against another.

**Fix.** The order states when it was drafted. Controllers refuse it, and signers are warned, if that is over 15 minutes ahead of their own clocks. The check is where expiry is judged, so no replay or follower runs it.

**Test.** `TestNoSurvivorTakesAnOrderFromAClockThatIsAhead`.
