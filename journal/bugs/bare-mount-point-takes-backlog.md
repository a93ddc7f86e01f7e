# A mirror that starts before its volume is mounted costs the archive its backlog

**Found by** a tester (a model) of the operator's tools, at 77c65aec. AREA: admitted.

**How it showed.** A mirror was stopped and its archive's volume unmounted, as by a reboot in which the mount fails. A link was cut and mended. The mirror was started, logged no error, and counted 0 missing.
It was then stopped, the same volume was mounted, and it was started again. `history a 1` lacked the cut for good, and over 500 versions stayed missing.
It showed in 3 of 3 runs. In 2 of 2 controls the mirror did not start until the volume was back, and it fetched the cut.

**Promise.** docs/operating/mirror.md: "Controllers keep the log until every archive has it, so a mirror that was stopped or cut off fetches all that it missed". P151.
**Class:** loss, to a reader. By the code the blocks lie on the root disk, hidden under the mount. Nothing says so, and the manual has no way to merge them.

**Cause.** The empty mount point has the archive's host name and path, so `takeOver` takes it for a new disk. It inherits the backlog as loose blocks, and its claims replace those of the real archive, so the controllers delete the blocks.
unmounted-archive-drops-backlog says that such a mirror "cannot tell", but that is neither a known issue nor in the manual, and the unit has no `RequiresMountsFor=`.
It could tell: the trust file's folder outlives the volume, and could note the mount point that `volumeOf` found at the last start.

**Fix** (another model). The mirror notes its archive's mount point beside its trust file, unless both are on one volume. It refuses to start while nothing is mounted there, and the unit keeps trying.

**Not chosen.** Starting with a stalled archive would keep the reads. But the writer would know nothing of the files that the volume brings, and would use their numbers again.
`RequiresMountsFor=` would stop a running mirror with its volume, and covers only the default path.

**Cost.** Such a mirror answers nothing until the volume is back. An operator who gives a mount point up must delete the note, as the error says. The first start after an upgrade has no note to go by.

**Test.** `TestAMirrorDoesNotStartOnItsArchivesBareMountPoint`, `TestTheVolumeOfTheTrustFileIsNotNoted`, and the case.
