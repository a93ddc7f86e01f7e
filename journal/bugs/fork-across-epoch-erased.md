# fork-across-epoch-erased

**Found by** the model testers who drew up the list of bugs of 13b75d06.

**How it showed.** Six controllers came back on snapshots from before a change of operators, and saved a drain. c7 then showed them the certificate that had ended the epoch.
They crossed over, and were fresh without the drain. Nobody halted.

**Cause.** Certificates were compared only within the present epoch, and `headFor` took the last one without comparing it at all.

**Fix.** Each epoch keeps its certificates, with the one that ended it, and a block past that end is a conflict by itself. A shorter branch shows its head to whoever it fetches from. See [meetings](../meetings.md).

**Test.** `TestBranchesThatMeetAcrossTheEndOfAnEpochHalt` and `TestAWitnessShowsAForkInAnEarlierEpochOnlyByPresentKeys` in internal/replica; `lab/cases/core/fork-across-epoch-erased`.
