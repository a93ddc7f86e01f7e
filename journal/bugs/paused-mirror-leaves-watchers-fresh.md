# paused-mirror-leaves-watchers-fresh

**Found by** a tester (a model), as a lead.

**How it showed.** A mirror that was paused left its watchers with a last word of fresh for 10 s.

**Cause.** The only timer was the one that gives up the connection.

**Fix.** The stream is read on a goroutine of its own. After 750 ms with no whole version, and once the last word for freshness has run out, the
watcher gets the last version again, tagged stale. The connection still has its 10 s.

**Test.** `TestAWatchTurnsStaleBeforeItGivesUpOnASilentMirror` in internal/mirror.

**Cost.** None seen.
