# pruning-by-name-takes-later-log

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** saved.

**How it showed.** An operator deleted an archive's files in the order of their names, up to a view, as the manual says. A log that followed the view went too, with a change of the plan in it.

**Promise.** Pruning up to a view is safe. **Class:** loss.

**Cause.** The names of files that fill a gap have an epoch and a part that are not padded, so `-10.log` sorts before `-8.view`. There were two more ways, found by reading: epoch 10 sorts before epoch 9, and `N-V-1-1.log` before the `N-V.view` that it follows.

**Fix** (another model). `Archive.arrange` gives such a view and its followers new parts of one width. It runs before each file that fills a gap, and at a start, so stored archives are mended too. It renames the last first, so a crash keeps their order.
At first that also served for the third way, but an old test showed that a view then changed its name in plain use. So a view with no log now leaves the next number free for it.
Padding was turned down: earlier releases skip a file whose name they would not have written, so the way back would lose them. Nor would it help the third way, or stored archives.

**Cost.** A listing of the folder for each file that fills a gap. A read that meets a file just as it is renamed fails, and can be repeated.

**Tests.** `lab/cases/saved/pruning-by-name-takes-later-log`; `TestArrangedFilesKeepTheirOrderAndSortAfterTheirViews`, `TestPruningUpToAViewKeepsTheGapThatWasFilledAfterIt`, `TestAStoredArchiveIsArrangedWhenItOpens`.
