# old-copy-over-running-folder

**Found by** a tester (a model), on the real programs, after the fix of [controller-votes-into-emptied-log](controller-votes-into-emptied-log.md). **Area:** core.

**How it showed.** A copy that was two checkpoints old was put over the folders of two running controllers, with `cp -a`. Both went on voting. Two others were stopped, a service was saved, and all crashed. None of the four that returned had it.

**Promise.** Saved survives any crash. **Class:** loss.

**Cause.** The check read back only the log's current segments, and asked of the snapshot only that it exist. So old a copy has none of those segments. It replaced the snapshot with one whose log was gone.

**Fix** (another model). The controller knows the inode, size and time of each file that it relies on, and stops at any change that it did not make. See [watching-the-folder](../watching-the-folder.md).

**Tests.** `lab/cases/core/old-copy-over-running-folder` and `folder-changed-from-outside`; `TestAControllerStopsWhenItsFolderIsChangedFromOutside`, `TestAWatchedFolderNoticesHarmToAnyFileAndNoneOfItsOwnWork`.
