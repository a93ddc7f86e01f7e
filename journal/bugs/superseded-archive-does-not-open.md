# superseded-archive-does-not-open

**Found by** a tester of recoveries (a model), before the release.

**How it showed.** A mirror had followed a rival list of controllers, and was given the trust file of the order that superseded it, as the manual says. It would not start: "the trust file does not vouch for its version 185". A mirror that crossed by itself did start, but its `history` left out, with no word, the part of the kept history that it had never seen.

**Cause.** An archive's files name their epoch only by number. The trust file that was replaced was the only record of whose epoch 2 that was. And `history` took all between the last shared version and the order's first for given up.

**Fix.** The archive's folder has a copy of the trust file. At a start the mirror takes the order from that copy's newest roster, as it would from a controller. `history` lists what the order keeps of its own history as not searched.

**Test.** `TestAnArchiveOnARivalHistoryCrossesToTheOrderThatSupersedesIt`.
