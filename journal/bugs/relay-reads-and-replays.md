# relay-reads-and-replays

**Found by** the model that built [relaying](../relaying.md).

**How it shows.** A neighbour reads the records and rules that it carries for a switch. It can repeat a poll at any later time, and read that page as it then is.

**Cause.** A poll is signed, but neither it nor its answer is sealed. Its age is not held against it, since the switch's clock may be wrong.

**Fix.** A poll holds an X25519 key, under its signature, and the answer is a NaCl box for that key. A poll with none, from an older agent, gets no page and no rules once it is a minute old.

**Cost.** Two multiplications on the curve for each answer, charged as 100 µs, so a controller serves fewer polls a second.

**Left.** A neighbour reads an older agent's polls and present answers. The reports in other polls were [sealed later](relay-reads-tags.md).

**Test.** `TestOnlyTheSwitchCanOpenTheAnswerToItsPoll` and `TestANeighbourReadsNoRecordByRepeatingAnOldPoll` in internal/controller/delivery.
