# hold-silently-lost

**Found by** the tester of the clients (a model).

**How it showed.** `Hold` returned no error, and the version was gone in seconds, after four listings by the same key or eight by two others.

**Cause.** Every listing took a hold and never gave it back. A full table dropped the reader's oldest hold or ignored the new one, and the client
ignored the replies.

**Fix.** A hold has a number, is then displaced by nothing, and is refused with an error when there is no room (internal/query/api/holds.go). `Hold` fails
unless three controllers took it, or all in reach if those are fewer. A long read holds its version only once it has taken 100 ms, and releases it at
its end. `Client.Release` ends a hold, and `cairnctl` calls it. Readers who hold the same version share one place.

**Test.** `TestListingsNeitherDisplaceAHoldNorLeaveOne` and `TestAHoldWithNoRoomFails` in client, and `TestOnlyAReadersOwnUnnumberedHoldsMakeWay` in
internal/query/api.

**Cost.** A program that holds more than four versions within 70 s must now release them. Two keys can still fill the table, and `Hold` then tells the others
so. A hold with no number, as the last release makes, still makes way for its key's next: those readers never release, and would lock themselves out.

**What did not work.** At first such a hold made way only for another with no number. Running the old `cairnctl` and the new by turns under one key, the new
`audit` failed nine times in twelve. That also showed that a full table must not stop a command that needs its version for a moment only
(`TestCommandsNeitherUseUpHoldsNorNeedThem` in internal/cli/read). Releasing at `Close` was dropped, since a version may be held for another program to read.
