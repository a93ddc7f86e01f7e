# bulk-routes-time-out

**Found by** the tester of the routes (a model).

**How it showed.** `Routes` for 100,000 pairs from one controller, on twelve leaf-and-spine sites, ended with a deadline exceeded.

**Cause.** Each request had 3 s, however well the call was going, and eight waited at once. A controller whose queue is over 200 ms long serves by
lot, and the client replaced each answered request at once, so one with a high lot could wait for the whole call. This comes from reading: I did not
trace a failing run, and do not know how much of it each part explains.

**Fix.** A request is not sent until the one eight before it is answered, which bounds how many can overtake. One that fails is sent again for as long
as others are being answered, and the call fails only after 10 s with no answer.

**Test.** `TestManyRoutesOutlastASlowAndUnfairController` in client. The first sighting's script failed in one run of the released programs, and
passed in two with the fix.

**Cost.** A slow request now holds up the window, which was not measured. A call of over 256 routes to controllers that hang fails after 30 s where it
took 9.

**What did not work.** A longer timeout alone cannot work, as the wait for a high lot grows with the call.
