# status-at-shows-today

**Found by** the tester of the daily work (a model), by asking how the cluster stood at the time of an outage.

**How it showed.** `cairnctl status --at 12:25:36` printed that time's version, and under it "7 of 7 controllers are fresh" with the leader, the term and the table of two minutes later.
Someone who asked whether the quorum was lost at 03:12 would be told that it was not.

**Cause.** Every reading command got the flag in one place. `status` asks the controllers how they are, and no archive has that.

**Fix.** `status` has no `--at`. What it proves of the past is in `links --at` and `accusations --at`. Its `--version` is released, and stays.

**Test.** `TestAServicesHistoryGivesLengthsAndCauses` in internal/mirror.
