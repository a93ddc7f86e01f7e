# Versions counted as held, though no search or replay found them

**Found by** a tester (a model) who [read the code](../leads-desk.md). A fixer (another model) showed it with a seeded test, at its first seed. It was not played on the real programs.

**How it showed.** A mirror started behind damage in its last stretch, and followed again from there in a later file. It stopped or leapt before it had passed its older logs.
Their versions counted as held, so nothing filled them. But `history` said `NOT SEARCHED` of them, and no replay got through them to the next gap.

**Cause.** Searches and replays go by the order of the files. `held` allowed for that only in files that fill a gap.

**Fix.** No log counts past the start of a later log or view. The rest is a gap, which the archive fills from its own files.
The same test found that `why` could start from a log with no sound frame, and so miss its repair. Such a log now has no dates.

**Test.** `TestRestartsBehindDamageAndLeapsLoseNothing`, which passed seeds 1 to 4,499.
