# join-spends-ticket-on-old-folder

**Found by** the tester of the operator's tools (a model).

**How it showed.** On machines that still held another cluster's data, `join` succeeded and spent its ticket. Once the old folders were deleted,
it would not run again, and the cluster never started.

**Cause.** `join` took any existing folder for its own from a run that was cut short.

**Fix.** It reads the folder's owner, and refuses any other, or none, before it writes anything else. The ticket stays.

**Tests.** `TestJoinKeepsItsTicketBesideAnothersData`, and `TestAJoinThatWasCutShortIsCompleted` for what must still work. The fix costs nothing.
