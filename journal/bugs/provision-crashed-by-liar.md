# One liar crashed the Python example

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A controller answered `[[1,1],["a",1]]`, and `provision.py` ended with an exception.

**Cause.** Answers were sorted and compared outside the guard that drops a failed call.

**Fix.** Everything that touches one controller's answer runs inside that guard. Only text that f+1 gave alike leaves it.

**Test.** `TestLiarsNeitherCrashNorHoldTheExampleInPython` in `cmd/cairn-lab`, and `lab/cases/liars/provision-crashed-by-liar`.
