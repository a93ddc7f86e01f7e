# switch-takes-two-cores

**Found by** the tester of liars (a model).

**How it showed.** A switch sent 32 KiB messages of 16,384 empty parts on both of its connections, and its home spent a core on each.

**Cause.** The home decoded a message first, and then charged for what it turned out to mean, which was one empty query.

**Fix.** Any message but a bare report is weighed, as the mesh does, and pays for its weight before it is decoded. The price of a message also rose from 24 to 40 units, since the tester's control, with
two-byte queries, took 17% of a core where a tenth is promised.

**Test.** `TestAMessagePaysForItsPartsBeforeItIsDecoded` in `gateway`. In the tester's script the home then used 8% of a core with the switch, and 7% without.

**Cost.** Copies of reports and queries are walked once more. A bare report, the usual message, is not. One switch may send about 2,200 queries a second, where it could send 4,000.

**With no sessions.** [replaced-cases](../replaced-cases.md) names the tests.
