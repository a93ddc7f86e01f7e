# no-mirror-read-after-loss

It is open. The project's own notes admitted it, and a model wrote this page.

**How it shows.** A mirror hears of a recovery that gave up its newest version. Its plain reads and searches fail until it has fetched the new view.

**Fixed in part.** It now answers from the last version that the recovery kept, tagged stale, if its ring or its archive has that. A mirror with no archive, which lost more than 5 s of versions, holds nothing that is still true, and fails as before.

**Why the rest stays.** Each version that such a mirror holds was given up, and a reader that knows of the order refuses its proof. A loss may go back any distance, so to hold one that is kept is to be an archive.
The failure lasts for one fetch of the view, from controllers that have just certified a block.

**Test.** `TestAfterALossAServerGivesTheLastKeptVersion` for the fix, and `TestAfterALongLossAServerWithNoArchiveStillAnswers` for the rest, in internal/query/api.
