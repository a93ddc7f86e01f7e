# diff-hangs-on-stuck-mirror

**Found by** the tester of the clients (a model).

**How it showed.** With the mirror paused, `cairnctl diff` was still waiting after 100 s, and `Close` did not end a `Diff`.

**Cause.** `Diff`, `History` and `RouteHistory` had no deadline, and were not tied to the client.

**Fix.** All three run through `search` (client/mirror.go), which ends them at `Close`, polls the mirror each second meanwhile, and gives up after 10
s without an answer. `SubmitChange` and `Copy.Sync` end at `Close` too.

**Test.** `TestACallAboutThePastEndsWithTheClientOrTheMirror` in internal/mirror.

**Cost.** One poll a second during a search.

**What did not work.** A fixed deadline, or one on the stream's silence, would end a healthy replay of an hour in which a route does not change.
