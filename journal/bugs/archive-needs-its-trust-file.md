# archive-needs-its-trust-file

**Found by** a tester (a model), on the real programs, as a relative of [mirror-exits-at-member-change](mirror-exits-at-member-change.md). **Area:** ops.

**How it showed.** A mirror with an archive had its trust file mounted by itself. From the next change of controllers its archive took no block, also after a restart.
And if that file was put back from before such a change, as a tool for configuration would, the mirror exited at its next start: "the trust file does not vouch for its version". The archive's own copy had the new roster both times.

**Class:** stop, and a loss of history once the controllers' room is used up.

**Cause.** A start ignored the archive's copy unless it ended with the same roster as the trust file. So the archive had to wait for both files.

**Fix** (the same model). A start goes by the newer of the two, which must descend from the same founders, and the archive waits only for its own copy. Each flush compares that with the roster in use, which replaces the guess that a stalled archive is on a new disk.
So a copy that is put back under a running mirror is written again.

**Left.** If both files were put back while the mirror was stopped, it still [refused to start](mirror-refuses-old-trust-files.md). The seventh release also refuses if the trust file alone is behind, so copy a new one before going back.

**Tests.** `TestAnArchiveOpensAfterItsTrustFilesWerePutBackAnEpoch`; `lab/cases/ops/archive-needs-its-trust-file`. `TestAMirrorWithAnArchiveOutlastsTheFailureOfItsOwnTrustFile` demanded that the archive stop, and now demands that it go on.
