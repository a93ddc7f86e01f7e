# The list of controllers for plain clients could not be renewed

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** Two controllers were replaced and a third was stopped. `provision.py` saved nothing. Its set-up command then failed, and the shell left `cluster.json` empty.

**Cause.** `cairnctl credentials` refused its own earlier file before it printed the list.

**Fix.** The command leaves a file that has the same key as it is, and goes on. The example says to run it again. It does not renew the list by itself: that means checking the chain of epochs, which is the Go client's job.

**Test.** `TestLiarsNeitherCrashNorHoldTheExampleInPython` in `cmd/cairn-lab`, and `lab/cases/use/provision-py-outlives-its-list`.
