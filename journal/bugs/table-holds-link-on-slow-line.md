# table-holds-link-on-slow-line

**Found by** the model that fixed [slow-line-never-resyncs](slow-line-never-resyncs.md), by trying the other direction.

**How it shows.** A switch behind 192 kbit/s gains 20,000 flows, and 3 s later a port goes dark. On real processes the link was down after 42 s, with no neighbour to carry it, and after 4 s with one.

**Cause.** Reports commit in order, and the first 8,192 flows are signed at once. Their receipts are late, so they are sent again to one carrier after another. By the time that the link was down, the switch had sent 1.1 MB.

**Tried.** A table began with 512 flows under way, doubled that while receipts came in time, and fell back when one was late. In one run the link was down after 2 s.
But the table was not saved after 105 s, where it had taken 80, as most reports were still sent several times. Four tests of the reporter also need a deep first window. It was taken out.

**Fix.** A table begins with 30 KiB under way, and then has what was last saved in 500 ms. A report that f+1 streams have had goes by another only each 6.4 s. See [tables-on-slow-lines](../tables-on-slow-lines.md).

**Test.** `TestALinkDownIsSavedWhileATableCrossesANarrowLine` in lab/sim. The case on real processes was not played again.
