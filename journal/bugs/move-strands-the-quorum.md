# move-strands-the-quorum

**Found by** the model testers who drew up the list of bugs of 13b75d06.

**How it showed.** Two controllers failed while c7 was moved. c7 alone saw the change certified, and moved. Five ran, and nothing committed for 30 s.

**Cause.** c7 closed its sockets before it sent the news. The others then called its old address, and its own calls carried no news to a peer that knew its key.

**Fix.** c7 meets each peer when it starts at the new address, and a meeting carries news in both directions. See [meetings](../meetings.md).

**Test.** `TestAControllerThatCanCallNobodyHearsOfAnEpochFromACaller` in internal/controller; `lab/cases/core/move-strands-the-quorum`.
