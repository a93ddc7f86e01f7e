# rejoin-passes-to-wrong-folder

**Found by** a model, as a tester who wrote none of the code, by [reading](../trial-of-the-rejoin-fixes.md#leads) 0591486b. Another model showed all three leads in the simulator. None was tried on the real programs, and no release has them.
**Class:** wrong answer. An honest controller is blamed for a lie, or votes without its promises.

**How it showed.** A run on an empty folder asks to replace incarnation A by X, and is killed. Then:

1. **A second proposal.** The true folder returns, and opens term 2 on a lock that it has not checked. The lock holds the request, which becomes final in term 1. An empty folder catches up, takes up X, hears of term 2, and opens it again.
   Its peers blame it for two rival proposals. This takes late messages, and no liar.
2. **An incarnation named twice.** X commits, and is replaced by Y on another machine. An empty folder on the first machine then asks to replace Y by X, so both requests are valid in turn. No replay was tried.
3. **An alias for an old folder.** A folder from before A, whose probe shows it nothing final, takes X as its alias. X then votes without A's promises. The test hides more from the probe than two liars could without help from lagging peers.

**Cause.** [The fix that lets a request outlive its run](waiting-rejoin-disowns-true-folder.md) gave it to any later run. Its argument was that X has never voted. But A goes on after the request, and only A's folder knows what it has done since. The watermark did not even say which incarnation the request replaces.

**Fix.** It now does. A request is taken up only by the run that made it, or by one that starts with the memory of the incarnation that it replaces: on a folder that is not empty, old, damaged or moved.
Any other run asks for a new incarnation, as in 17bc9f12, and no request is repeated. A run that takes up an earlier run's final request finishes its probe first, since a later rejoin may have overtaken that.

| Option | Why not |
|---|---|
| Open a term only on a checked lock while a request is noted | It mends only the first, and not for a run of 17bc9f12 or on another machine, which know of no note. |
| An empty folder probes before it takes up the request | Four answers can miss both honest peers that know of the term. Five are as many as a new request needs. |
| Note the request only if the watermark is of the replaced incarnation | After a reboot it is of none, and that is when a mount point is bare. |

**Wrong guess.** The first script for the second proposal passed on the old code, though its transcript had both openings. The oracle compares proposals within one incarnation, and no peer had been given both. The test now delivers the first one late.

**Tests.** `TestAnEmptyFolderOpensNoTermThatTheTrueOneHasOpened`, `TestNoIncarnationIsNamedTwice` and `TestOnlyTheFolderThatARequestReplacesTakesItUp` in lab/sim each fail without the fix.
With a remount tried at the end of every schedule, 1,500 fresh seeds from 3,310,000,000 had 882 remounts and no failure. `lab/cases/saved/waiting-rejoin-disowns-true-folder` was right three times of three.
`spec/rejoin.pml` is unchanged: with `ALIAS` it already gave the request to the replaced incarnation's disk alone, and the code had gone further than the model.

**Cost.** Eight bytes in the watermark's note. A second empty run needs five others to commit its own request, though the first one's is final.
If it asks while the first is only locked, the note of that is lost, and the true folder may have to wait for a sixth controller. It asks only while the others are committing.

**What is left.** From reading only, and older than 0591486b: a folder that was left on another machine, with a current watermark, needs four answers to its probe.
If they all hide that it was replaced, it might open a term that its successor has opened, on a lock that it has not checked.
