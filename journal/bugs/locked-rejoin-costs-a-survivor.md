# locked-rejoin-costs-a-survivor

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Class:** a lossless recovery is refused. **Open.**

**How it showed.** c2 was down. c1 ran on an empty folder and asked to rejoin, and c3 went down when the request was locked and not final. c4 and c5 were lost too. c1 started on its true folder, with no reboot.
c1, c6 and c7 survived with all their votes. `recover draft` said that "an old copy of a folder was sealed for c1", and refused without `--accept-loss`. The new incarnation had never voted.

**Cause.** `Salvage.isOldCopy` wants the incarnation that the view at the highest lock names. [The true folder takes that up](waiting-rejoin-disowns-true-folder.md) only while it votes, which takes four peers. Its evidence does not carry the watermark's note.
`isOldCopy`, `forgets` and `Folder.Abandon` also ignored `Memory.Alias`. That part is fixed.

**Test.** `lab/cases/saved/locked-rejoin-costs-a-survivor`.
