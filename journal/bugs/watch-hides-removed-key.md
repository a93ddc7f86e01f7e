# A watch whose key was removed said "stale" for ever

**Found by** a tester (a model), who rotated a reader's key under a running `cairnctl watch`.

**How it showed.** One line said "stale", and the watch then called the mirror four times a second. A watch whose token ran out ended with `canceled`.

**Cause.** The client took every failure of a watch that had begun for a broken connection. The mirror ended a watch by cancelling its context, or by cutting its connection, and so gave no reason.

**Relatives.** `WatchServices` took the refusal for `ErrUnavailable`, and went on. A copy, and a mirror whose own key was removed, turned stale and told their watchers nothing. The console said that the controllers did not answer.

**Fix.** `remote.Denied` says which failures last until a person acts. A denial counts if it is the mirror's, or that of more than 2f controllers, since f may lie and f more may not yet know a new key. Reads and watches then fail with `ErrDenied`. The mirror checks a watch's caller before each message, and ends it with `unauthenticated` and the cause.

**A trap.** A mirror with no archive restarts from the founding plan, which lacks every later key. To take its first refusals for final would have ended good watches at each restart. Until it has once been fresh, it adds `Retry-After`.

**Test.** `internal/mirror/denied_test.go`, and `lab/cases/ops/watch-hides-removed-key`.
