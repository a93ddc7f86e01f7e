# fast-cost-never-reported

**Found by** a reader of the code (a model), as a lead.

**How it showed.** A test confirmed it: with a new cost every 2.5 ms over a link with a round trip of 10 ms, the costs did not reach the view while they kept changing.

**Cause.** Each cost began a new offer, so every acceptance answered one that had been given up. An agreed up that waited for a report was erased too.

**Fix.** A cost that comes during a handshake waits for the next, which follows at once. Its tag waits with it. An agreed up stays queued until a later one is agreed.

**Test.** `TestACostThatChangesFasterThanAHandshakeIsReported` in internal/switches/reporter, with the costs told to either end or both.

**Cost.** Such a cost takes up to one more round trip.

**Wrong turns.** Taking the waiting cost before answering the neighbour's offer would starve again when both ends change theirs, so the offer is answered first.
