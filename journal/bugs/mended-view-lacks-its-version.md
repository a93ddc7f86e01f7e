# An archive that has mended its oldest view cannot give that version

**Found by** a tester (a model) of the operator's tools, at 77c65aec. AREA: admitted.

**How it showed.** A new archive began with a view while a second archive was stopped for a few seconds. That version could be read from both. The view was then damaged, and was mended from the second archive.
The next version could be read again, but a read of the view's own said "the archive does not hold the version" for the 20 s that it was tried, and the mirror counted 0 missing.
It showed in 3 of 3 runs. In 2 of 2 controls the view was not damaged. In 2 of 2 more the second archive never stopped, and the mended version could be read.

This may be the open new-archive-lacked-version, whose test reads that very version. It needs no inherited backlog. Four mends behind an inherited one each served the later versions.

**Promise.** docs/operating/mirror.md: two archives "repair each other", and any read with `--version N` gives "the view as it was then". P152, P156. **Class:** loss of one version, to a reader.

**Cause.** The lender fetched that version within a long run, so its proof has ancestors. `filler.borrow` (mirror/lend.go) keeps a certificate only from a proof with none, and `MendView` saves the view without it.
No log of this archive has the block, so `savedView` needs that certificate, and `versions.Of` returns nil. The view is now sound, so nothing asks again. The whole proof could be stored beside it.

**Fix** (another model). It was [that bug](new-archive-lacked-version.md), and has its fix. The case now deletes the view's parity too, so that the view must still be borrowed.
