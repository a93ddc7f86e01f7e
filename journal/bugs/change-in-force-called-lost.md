# change-in-force-called-lost

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Class:** wrong answer, after a recovery with `--accept-loss`.

**How it showed.** The removal of a key was certified, and a recovery kept it. The six removed controllers came back behind a cut, and their desk applied the same file again, as one does when unsure.
After the line was mended, `status` there said "LOST: change … is not in force … make it again". The key was removed all along.

**Cause.** A receipt holds the client's newest certificate, which may be much later than the change. `Folder.Lost` goes by that certificate alone, and never looks at the plan or at the desk's earlier receipt of the same change.

**Fix** (the model that wrote the first). A change that also has a receipt from the cluster's own history is not named. Another desk may have applied it or made it again, which this desk's receipts cannot show. So the line no longer says that the change is not in force: it says who certified it, and to look at the plan.

**Tests.** `TestAChangeThatTheOrderKeepsIsNotLostByBeingAppliedAgain`, and `lab/cases/saved/change-in-force-called-lost`.
