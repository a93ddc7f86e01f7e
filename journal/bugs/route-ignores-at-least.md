# route-ignores-at-least

**Found by** a model tester of the operator's tools and the clients, at 0359c2ef. The case is in `admitted`.

**How it showed.** A switch was drained at version 71, while two controllers were down. A `Client` called `Route` with `AtLeast(71)`, and got a route round that switch.
Then only those two controllers were in reach. The same call gave version 56, tagged stale, with a route through the drained switch and no error.
It showed in 4 of 4 runs. In 4 of 4 controls a new `Client` made the call, and rightly failed.

**Promise.** `AtLeast` sees that version's writes, and the manual gives it as the way to see your own write. Other answers with `AtLeast` may be stale too, but are never older than it names.

**Class.** wrong.

**Cause.** `Client.answer` (client/routes.go) drops `atLeast` when it is at or below the client's floor, and sends the question by `askTogether`, which reads with empty options.
That was sound while no read could go below the floor. Since the fix of `read-fails-behind-floor` (496c881e) one can.
By the code, `NextHop` and `NextHops` do the same. `Routes`, `Link` and the other reads keep the option.

**Fix.** The two short cuts know nothing of the option, and what they give is checked against it. To do without them [was too slow](at-least-is-never-batched.md). `At` below `AtLeast` now fails too.

**Test.** `TestARouteIsNeverOlderThanAtLeast` in `client`, and `lab/cases/admitted/route-ignores-at-least`.
