# Limits that stay, and why

The [threat model](../docs/threat-model.md#what-it-does-not-cover) and [consistency](../docs/guarantees.md) state what is inherent. These are the limits of storage and recovery; [limits-of-the-promises.md](limits-of-the-promises.md) has the others. For each, this says what was tried, or why nothing can be done. Three of them could be removed at a price, and say so.

## No fix is possible

**A disk that goes back in time unnoticed, and two machines with one key.** (The first is superseded by [old-disks.md](old-disks.md): most of it could be fixed.) A controller is its key and its disk. An old disk is the same bytes as an honest controller that was
slow, so only a peer that holds a later vote can tell. The start waits for four of six, and [100 ms more](bugs/unnoticed-rollback.md) for the rest. Waiting for all six would stop restarts whenever one is down, and a vote that reached only
liars or the lost would still go unseen. `spec/run WITNESSES=1` shows the fork ([model.md](model.md)). Treating every start as a lost memory closes the gap, but then a power cut
at three controllers needs a recovery. A counter in hardware would do it, and ordinary servers have none that is fast enough. Two machines with one key sign two things, which is what a liar is.

**Stolen operators' keys, altered cards, a shared flaw, and an old trust file.** The operators' keys and the first trust file are what everything else is proved from, so nothing is left to check
them against. A shared flaw needs independent implementations. A party with an old trust file knows only the old keys, and whoever holds enough of them looks like the cluster to it.
Keys that erase their past would help only against a theft after the removal, and not against a copy from before it. One case of an altered trust file could be closed, and was:
[the one inside a recovery order](bugs/order-trusts-its-drafter.md).

**A disk that lies about a sync, and three lost memories.** A false sync is the unnoticed rollback above. A saved version is on five disks, of which two may be liars'. If the other three
forget it, no honest machine has it, and those that are left cannot tell that from its never having been saved. To go on by themselves would be to guess, so the operators must decide. What could be
mended was that their decision reached further than they meant: [an order now gives up only what its signers agreed to](bugs/abandoned-order-erases-saved.md).

**With seven controllers, the loss of the largest of three sites stops writes.** They put at least three in one. That leaves four, and two sets of four share only one controller, which may be a liar.
Four sites do better, and `init` names a site whose loss stops writes. A full link cannot be emptied by the host behind it.

**Nine controllers placed 3+3+3 survive the loss of any site.** This file used to say that no spread over three sites does, "since a quorum is over two thirds". That was wrong: it is so only where n is 3f+1. Nine have f=2 and a quorum of ⌈(9+2+1)/2⌉ = 6, exactly two thirds.
Two sets of six share three controllers, so nine stay safe from two liars. But they have no spare while a site is down: one more that crashes or keeps silent stops writes. `TestNineControllersSurviveTheLossOfAnySiteWithNoSpare` in lab/sim
crashes each site in turn under 500 reports a second. The slowest report took 32 to 99 ms of simulated time. The wrong sentence stood because it was argued from the usual formula, and never run.

**Two recovery orders through a copy of a key.** Signers have no connection, and after the loss of every disk nothing else remembers. Two copies of k keys, each with no list of what the other signed,
cannot be told from one honest signing. Survivors do not help: each takes one order only, but two survivors and three newcomers are a quorum under each of two orders. Asking for three survivors under every order would
forbid a recovery from backups. The list beside each key stops the mistake only where the key has no copy.

## Possible, and not done

**The links' costs in a checkpoint were under a checksum only.** Since done (597233cd): a start still uses them, one core checks them in the background, and every view that came from wrong ones derives its own. `TestWrongSavedLinksAreFoundAndReplaced` shows it. The earlier reasoning follows. Tried: a start that works them out. `go test ./internal/state/view -bench Cold/Start -cpu 4` took 436 and 557 ms with that, and 354 and
369 ms without, on shared cores. The restart already misses its target of 1 s ([restart.md](restart.md)), and at ten times the size the work is 11 s of CPU ([tenfold.md](tenfold.md)). Putting them under the root would
change every stored root. They stay, since the checksum catches accidents, whoever can forge it also has the controller's key, and a wrong cost at one controller is outvoted. The real risk is a
release that changes the rule for a link, which must raise `savedLinksFormat`. That votes wait for four peers is the check for an old disk, above.

**No way back from an upgrade without a loss, and all controllers restart together.** A released program cannot learn to read newer blocks. The way round is a release that writes the old formats until the
operators switch it over. That keeps two sets of rules for agreement in the code, and leaves the mended faults in force until the switch, so it was not attempted. Going back loses changes of the plan and convictions; the
switches report the rest again.

**A signed change never expires** (superseded by [changes that expire](changes-that-expire.md)). A second reader (a model) built the controllers' half: a signed time in `PlanChange`, which `Plan.Admit` checks and the fourth release's readers skip ([admitting-changes.md](admitting-changes.md)). It took three lines. The change was
admitted just before its time and refused just after, and still replayed. It was not kept, because it mends no promise. A liar that holds the change could still submit it at any moment before that time, so operators who have changed their minds must withdraw it all the same.
By default it would break what the released manual says, that a signed change has no expiry, and as an option it would be a feature. The try did find a fault in the manual, which said that any other change withdraws one. Only another by the operators does, and a drain does not.

## A false alarm in older agents

After a recovery, an agent of an older release logs once that another holder of its key has spoken, boots again, and goes on. The tester of the operator's tools (a model) saw it with both older releases.
Their code gives that alarm for any forward move of the stream that they did not sign, and [the move](after-a-recovery.md) is what stops lost reports from being replayed. Leaving the streams alone after an order that is
signed as losing nothing would spare some recoveries the alarm, but would let replays in just when too many survivors have lied. It stays, and ends with the agent's upgrade.
