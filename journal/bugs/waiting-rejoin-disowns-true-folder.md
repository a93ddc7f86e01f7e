# waiting-rejoin-disowns-true-folder

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Class:** stop.

**How it showed.** c2 was down. c1 started on a bare mount point and asked to rejoin, and c3 went down just then. c1 started again on its true folder. Five honest controllers were voting, and nothing committed until a sixth returned.

**Cause.** The block with the request was locked, and not final. Every later term goes on from that lock, and on its children only the new incarnation's votes count. That incarnation may not start on a mere lock (`WEAK_REJOIN_ON_LOCK`), and had died with its run anyway.
If the request was only waiting in a lane, the true folder helped to lock it, with the same result.

**Fix** (another model). The reason for the rule is that a new incarnation has forgotten the old one's votes. The true folder has not. If it also knows that the new one has never voted, it can be both.

- A run notes the incarnation that it asks for in the watermark, before the request leaves. The note is cleared before any disk has that incarnation, so it is taken up once at most.
- A later run on a sound folder takes it up as an *alias*, when the view at its lock names it. It stores both, and signs with whichever its lock calls for. It changes only while its last prepare vote does not bind it, because the disk keeps one such vote.
- That folder also takes it up if the request is final. At first any folder did, and a later empty one repeated the request, which [was unsafe](rejoin-passes-to-wrong-folder.md).
- A leader shows its lock to a member whose handover that lock makes void.

| Option | Why not |
|---|---|
| The true folder refuses to prepare the request | It may be locked already, by the one that went down. |
| A request expires, or is withdrawn | A lock cannot be taken back: it may have been certified. |
| Ask the peers whether the new incarnation has voted | Four answers and four co-signers share two members, who may both lie. |
| The old incarnation counts until the request is final | Finality is not a property of a block. It would take an epoch for each rejoin. |

**Wrong guesses.** I first thought that it was enough to hand the request to the next run, and that is so only once it is final. Then the simulator showed a true folder that never saw the lock: it had missed the prepare votes, the peers repeat only their newest, and commit votes carry no lock. Hence the last point.

**Tests.** `TestARequestToRejoinThatOutlivesItsRunStopsNoQuorum` moves the crash through the request's life. One schedule in seven ends with a `remount`, beside its liars, and the oracle holds both incarnations to one set of promises.
With that ending tried in every schedule, 2,500 fresh seeds from 1,910,000,000 and 2,000 from 2,770,000,000 had no failure. They had 2,633 remounts, and in the second campaign 337 of 1,151 used an alias.
`TestAnIncarnationThatHasVotedPassesToNoOtherFolder` has the note's one use.
`spec/rejoin.pml` holds with `ALIAS`, in 676,925 states, and forks with `WEAK_ALIAS_BOUND`. `lab/cases/saved/waiting-rejoin-disowns-true-folder` was right three times of three.

**Cost.** One sync before a request to rejoin. The log's memory record and the watermark each gain a field, which 17bc9f12 ignores. Under that release a folder whose alias is in use, and not final, counts as lost and rejoins.

**What is left.** In these the five still wait for a sixth:

- The machine reboots between the two runs. Nothing then shows that the new incarnation has not voted, as in [clean-reboot-stops-writes](clean-reboot-stops-writes.md).
- The controller is killed in the one sync that stores the alias. To clear the note after that sync would let two folders take up one incarnation, so safety was preferred.

A copy of the folder from before the alias, put back after a reboot, does not know the alias's votes for its own. It is found only by its other lost votes, like [any old disk](../old-disks.md#what-is-left).

A folder that has stored the alias counts as a survivor under both names (`TestASurvivorIsJudgedUnderBothOfItsIncarnations`). One that has not, because too few were left for it to vote, is called an old copy by `recover draft`, which then wants `--accept-loss`.
A tester showed that. It errs on the safe side, and is open. The likely fix is for a running controller's evidence to carry the watermark's note, if the watermark finds the disk current.
