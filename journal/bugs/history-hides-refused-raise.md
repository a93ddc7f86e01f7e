# history-hides-refused-raise

**Found by** the tester of the daily work (a model), by raising a new line from 1G to 50G where no path had room.

**How it showed.** The status said that the line kept its former bandwidth. The history's last entry was "it was redefined, as ... bandwidth=50G; a link has no backup", and so told of a raise that never came.

**Cause.** A new reason counts as a change only while a service is down. `not_raised` has the state `unprotected`, so a service that was unprotected already showed no change.

**Fix.** It is a change when that reason begins or ends.

**Test.** `TestAHistoryShowsWhenARaiseWaitsForRoom` in internal/mirror.
