# lineage-keeps-messages

**Found by** the model that played a [long national storm](../national-marathon.md).

**How it showed.** The switches' heaps held 1.9 GB of messages that had been joined from datagrams.

**Cause.** An agent decodes a message in place, and its lineage kept the decoded change of roster. So each epoch kept a whole message for ever, which a liar could pad to 1 MiB.

**Fix.** `Lineage.Follow` keeps a copy of the change alone.

**Not measured.** The storm was not played again. Part of the 1.9 GB was the changes themselves, which each switch still keeps.

**Test.** `TestAChangeOfRosterKeepsNothingOfItsMessage` in internal/switches/reporter.
