# relay-reads-and-replays

**Found by** the model that built [relaying](../relaying.md).

**How it shows.** A neighbour reads the records and rules that it carries for a switch. It can repeat a poll at any later time, and read that page as it then is.

**Cause.** A poll is signed, but neither it nor its answer is sealed. Its age is not held against it, since the switch's clock may be wrong.

**Open.** No fix was tried. Each answer would have to be sealed to the switch's key.

**Test.** `TestANeighbourReadsNoRecordByRepeatingAnOldPoll` in internal/controller/delivery is expected to fail.
