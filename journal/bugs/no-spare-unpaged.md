# Three controllers that were apart from each other raised no page

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** `status` said that no more might fail, and nothing paged.

**Cause.** The rule guessed the largest group in touch from how many each controller heard. No guess can be right: a chain of three and a pair give nearly the counts of one dead controller.

**Fix.** A pong says whose votes its sender misses. Each controller runs the search of `status` on that, and serves `cairn_margin_controllers`. The rule is its median.

**Test.** `TestEveryControllerCountsACutBetweenTwoOthers` in `internal/controller`, and `lab/cases/routers/no-spare-unpaged`.
