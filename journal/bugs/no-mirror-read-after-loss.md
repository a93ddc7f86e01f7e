# no-mirror-read-after-loss

The project's own notes admitted it, and a model wrote this page.

**How it shows.** A mirror hears of a recovery that gave up its newest version. Its plain reads and searches fail until it has fetched the new view.

**Fixed in part.** It now answers from the last version that the recovery kept, tagged stale, if its ring or its archive has that. A mirror with no archive, which lost more than 5 s of versions, holds nothing that is still true, and fails as before.

**The rest** (another model). Each version that such a mirror holds was given up, so it has no true answer. A plain read or a search now waits up to 20 s for the recovered view, which the mirror is fetching anyway.
If the mirror is cut off just then, the read still fails. A loss may go back any distance, so only an archive can do better. The Go client names its version, and does not wait.

**Tests.** `TestAfterALossAServerGivesTheLastKeptVersion` and `TestAfterALongLossAServerWithNoArchiveStillAnswers` in internal/query/api.
