# failed-hold-keeps-room

**Found by** a tester (a model), as a lead from reading the code. A test then showed it.

**How it showed.** A `Hold` that was interrupted after the controllers had taken it, as that of an `audit` can be, stayed for 70 s. A few of those
used up the key's four holds.

**Cause.** `Hold` returned only an error, so its caller had no version to release, and it released nothing itself. The same went for a hold that too
few controllers took, and for each retry. A release could also overtake its hold at a slow controller.

**Fix.** A `Hold` that fails releases what it took. Each held version has a holder's number of its own, so that this cannot end another hold of the
same client. A release goes to a controller only once that has answered the hold.

**Test.** `TestAHoldThatFailsTakesNoRoomAndEndsNoOther`.

**Cost, and what was tried.** A failing `Hold` returns up to 250 ms later. A program that is killed, or exits before a slow controller has answered,
still leaves its hold there to expire.
