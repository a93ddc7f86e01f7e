# read-rebuilds-rounds-index

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** It was read in the code, and the delay was not measured. A reader asks for the services' status at a version from just before a switch was enrolled. The rounds' index is built again, and repairs wait.

**Cause.** Any version of the last 5 s was read from that index, which cannot go back past an enrolment or a recovery.

**Fix.** Such a version is read from the index for past versions.

**Test.** `TestNoReadTakesTheRoundsIndexBackPastAnEnrolment`.
