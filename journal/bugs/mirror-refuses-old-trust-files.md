# mirror-refuses-old-trust-files

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** saved.

**How it showed.** After a change of controllers, a tool for configuration put a stopped mirror's trust file and the archive's copy back to the founding one. The mirror then exited at each start.

**Promise.** Mirrors follow a change of controllers by themselves. **Class:** stop.

**Cause.** The archive checked its newest version against the trust files when it opened, before any controller was asked.

**Fix** (another model). The mirror first takes the rosters in the archive's newest view. If those do not reach the epoch either, it runs with the archive shut and `/readyz` failing, learns the rest as any reader does, and opens again.
Starting from the last version that the old file vouches for was turned down: its plan would admit readers that have been removed since.

**Cost.** Such a start reads the archive's view up to five times.

**Left.** If the change is later than the newest view, and every controller in the old file has gone, the mirror waits for a newer trust file, and says so.

**Tests.** `lab/cases/saved/mirror-refuses-old-trust-files`; `TestAMirrorStartsFromTrustFilesThatAreOlderThanItsArchive`.
