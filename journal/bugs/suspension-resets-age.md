# suspension-resets-age

**Found by** a second reader (a model), at 10b9798e. No release had it.

**How it showed.** In a test, a machine was suspended for an hour, and then took in a version that had waited in its socket. Its answers were rightly stale, but 4 µs old.

**Promise.** A stale answer gives its age (`docs/guarantees.md`).

**Class.** wrong answer.

**Cause.** Ages count from the last version that came while the server was fresh. That was judged by the monotonic clock alone, which stands still in a suspension.

**Fix.** It is judged by whichever clock has moved more, as freshness itself is.

**Test.** `TestAVersionThatWaitedOutASuspensionIsNotNew`.
