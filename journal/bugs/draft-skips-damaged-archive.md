# draft-skips-damaged-archive

**Found by** a model tester of the operator's tools and the clients, at 0359c2ef, from a lead in `leads-desk.md`. The case is in `admitted`.

**How it showed.** The nightly backup had version 93. An application saved a service at version 123, and the archive had it. One bit of the archive's log was flipped, in a block from before the backup.
Every controller's disk was lost, and `recover draft` got the backup and the archive. It kept only version 93, and named no damage. The recovered cluster lacked the service.
Its one doubt was the lack of survivors, as with a sound archive, so nothing sends the operators to a second archive. It showed in 4 of 4 runs. In 3 of 3 controls, with no damage, the service was kept.

**Promise.** `draft` takes archives as evidence, and "an archive is often newer than any backup". The operators accepted a loss, but their evidence had a sound view and every block after it.
Unlike `draft-stops-at-bad-sector`, the draft succeeds and loses data.

**Class.** loss.

**Cause.** `Archive.replay` ends at a damaged frame with no error (`unlessDamaged`). That suits a mirror, which fetches the rest again. `archive.Newest` passes the shortened head on as the archive's newest.
`readArchives` (cli/repair/evidence.go) takes only that head, and none of the later blocks, which `rescue.build` could replay on the backup.

**Fix.** A draft replays an archive's blocks on each backup, survivor and other archive that is past the damage. It also looks for frames beyond a damaged header, which a mirror never does. If the archive's end is still cut off, it names the files.

**Test.** `TestDamageBeforeABackupCostsARecoveryNothingAndIsNamedWithoutOne`, and `lab/cases/admitted/draft-skips-damaged-archive`.
