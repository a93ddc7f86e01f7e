# silent-poll-garbles-error

**Found by** the engineer who searched for flaky tests (a model), once, in a client that was paused through a whole poll.

**How it showed.** The read failed, rightly, but its error ended in `%!w(<nil>)`.

**Cause.** The poll gave up before any call had returned, even with an error, and formatted its empty list of failures.

**Fix.** The failures are joined to the message, and not formatted into it. It cost nothing.

**Test.** `TestAPollThatHearsNothingAtAllSaysSo` in client fails without the fix.
