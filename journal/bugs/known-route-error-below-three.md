# known-route-error-below-three

**Found by** the tester of the clients (a model). The manual stated it as a limit, which fell short of the fourth promise.

**How it showed.** With two controllers left, `cairnctl link` gave a stale answer and `cairnctl route` an error, which also miscounted the answers.

**Cause.** A route is not in the view, and the client's only way to trust one was three matching signatures.

**Fix.** When a stale poll shows too few to sign, or three or four who then fail to agree, the client fetches all of the view but its flows, with
proofs, and answers with the controllers' own code, which moved to package routers (client/ownroutes.go). Liars can withhold a proof and not bend one.
The message no longer counts answers that it did not wait for.

**Test.** `TestOneControllerGivesTheRoutesThatThreeWouldSign` compares routes and tables through 40 seeded changes, with drains and silence.
`TestTwoLiarsAndOneHonestControllerGiveTheRightRoute` and `TestTwoLiarsAloneGiveNoFalseRoute` add liars. Three tests that demanded the error now
demand the right route.

**Cost.** On the reference network without its flows, with two controllers on the same busy machine, `cairnctl route` took 0.67 to 0.80 s and 140 MiB
in three runs. A running client pays that once for each version, and drops the network at its next fresh poll.

**What did not work.** Rejected on paper: trusting one or two signatures, which two liars can give; checking a controller's route link by link, which
shows that it exists and meets the policy, but not that it is the one right route; and starting a local copy, which needs the flows.
