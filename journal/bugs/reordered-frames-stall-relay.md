# reordered-frames-stall-relay

**Found by** a model tester, on real processes.

**How it showed.** Links reordered frames by up to 2 ms. A relayed switch with 10,000 flows restarted, and neither its resync nor its next receipt came in time.

**Cause.** A frame that came early was dropped, and sent again only after 200 ms. A late acknowledgement of nothing was taken for a restart, and cost all that waited. Receipts queued behind copies of a page.

**Fix.** The receiver keeps a window of early frames. An acknowledgement of nothing counts only after a resend. Small parcels overtake large ones that have not begun, and a link that is bringing a large answer is not polled again for up to 4 s.

**Test.** The two tests of `stream_test.go` in internal/switches/relay, and the case `agents/reordered-frames-stall-relay`.
