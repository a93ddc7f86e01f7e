# archive-loses-reports-after-absence

**Found by** a reviewer (a model), among the stated limits.

**How it showed.** A mirror that was away for 25 minutes, or 9 in a storm, lost the signed reports of that time. Only a ticket was raised.

**Cause.** Controllers deleted blocks by size alone, and did not know that an archive existed.

**Fix.** An archive signs what it lacks, and controllers keep that in up to half of their free disk: [filling-gaps.md](../filling-gaps.md). They page at a quarter of that.

**Tests.** `TestWhatIsKeptForArchives`, `TestControllersPassOnTheBlocksAndTheWordOfAnArchiveThatIsAway`, `TestALiarCannotSpeakForAnArchive`, and the alerts' own.

**Cost.** An archive that is dropped without being retired makes the controllers' disks fill to half, and pages. Each archive makes one call a second to each controller.
