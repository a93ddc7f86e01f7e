# pruning-by-name-takes-later-log

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** saved.

**How it showed.** While a mirror was away, the plan changed six times and the cluster was recovered. The mirror filled its gap, with these files among others:

```
00000002-1799607007460999-2-9.recovery
00000002-1799607007461000-2-10.log
00000002-1799607007461000-2-8.view
```

The manual says that it is [safe to delete](../../docs/operating/mirror.md#its-size) the files in the order of their names, up to some `.view`. Doing so up to this view took the log that follows it.
The 92 versions from the recovery to the mirror's return could no longer be read, and `history` lacked a change of the plan among them. With two changes in place of six, nothing was lost.

The controllers give such blocks again while they keep them, by default for about 25 minutes. The case stops them, since an operator prunes much later. A second archive would mend the gap.

**Cause.** `file.name` (`internal/mirror/archive`) pads a file's number and version, but not the epoch and part of one that fills a gap. So the order of names is not that of `file.compare` when the part passes 9 or 99.
By reading, a patch that starts at a plain view's own version also comes before that view, since `-` sorts before `.`. That takes two leaps in a row.

**Open.** I would give `cairn mirror` a flag that prunes up to a time, in the order of `file.compare`. Failing that, pad the new names, and have the manual stop only at a view whose name has two numbers and whose next file is a log.

**Test.** `lab/cases/saved/pruning-by-name-takes-later-log`.
