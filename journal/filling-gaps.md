# An archive fills its gaps

This replaces "When to give up" and "What is left" in [kept-blocks.md](kept-blocks.md).

**The problem.** Two ways to lose signed reports for good, with at most two controllers down. An archive that leapt never went back, though the two that held its blocks returned a minute later.
And controllers kept only their newest 512 MiB, so an absence of 25 minutes was enough. Both came from one assumption: that an archive can only be appended to.

## Filling

| Option | Verdict |
|---|---|
| Wait longer before leaping | Not built. Any wait ends, and the mirror is stale meanwhile. |
| A second follower that stops at the gap's end | Not built. It would bring its polls, its tail and its own leaps, and needs the same files. |
| Fetch, check and replay runs beside the follower | Built (3fd02522): `query/backfill`, `mirror/fill.go`. |

The earlier objection was that every search relies on the files' order. A file that fills a gap takes the number of the file before the gap, and sorts after it by epoch and version. No existing file is renamed, so old archives open as they are.

There is no list of gaps to keep right. A gap is a block that the lineage says is history and that no log holds, so a leap, damage and a deleted file are one case, and what a recovery gave up is none.
A start reads the header of every frame to learn that. Until it has, it claims nothing, and the controllers go by its last claim.

The filler crosses recoveries too. So the follower always leaps there, and `Rewind`, `stepBack`, `WantRecovered` and `cutAt` are gone. The price: for a moment after a recovery, `history` says that it has not searched the last versions.

**A wrong guess: leap with no wait at all.** With the follower's patience at 0, six tests of the mirror failed, each with one controller of seven holding the blocks: the others' "gone" came first. The filler would have mended that, but every watch would have ended for nothing.
The wait is now 1 s, and was 60.

**A second one: replay a long absence first.** With the blocks now there, a mirror that had missed about 14,000 versions was stale for 36 s, on three cores of an overloaded machine that it shared with 14 controllers. Two days would take hours. After 5 minutes it leaps and fills afterwards (4556e4ec).
The filler's own rate has not been measured on a quiet machine.

## Who is an archive

| Option | Verdict |
|---|---|
| A role in the plan | Not built. Whoever sets `archive = true` and forgets the change of the plan is unprotected, and listing one by default would page in every cluster that has none. |
| Each controller notes who calls it | Not enough. One with a new disk never hears of an archive that is away, which is the case that lost data. |
| Peers tell each other whom they have heard | A liar could then release an archive's blocks, or invent one. |
| A claim, signed by any of the plan's readers, and passed on | Built. |

A claim names the archive's newest block on disk and its gaps. The gaps matter: with one number, a single hole that nobody can fill would hold every later block for ever.
A liar can forge no claim, and an old one is refused or only holds more. A stolen reader's key can hold blocks up to the limit, which pages under that key's name. It can also speak for an archive that shares the key, so the manual gives each its own.

At first a claim was by key alone. But `init` writes one reader's key for everything, and of two archives on it, the one that was ahead would have released the other's blocks. Each now has a number (ca099c14), made from its host and folder, so that a replacement in the same place leaves no ghost.

## What goes when the room runs out

Deleting the oldest, as before, is the worst choice. An archive needs a view to replay from, so without the first missing block all the rest are useless to it. Controllers delete the newest of the backlog.
And they first delete what the fewest archives lack, or one that is dead would starve one that is only away. That rule was not enough, and equal shares replaced it: see [old-gap-crowds-out-archive](bugs/old-gap-crowds-out-archive.md).

## From one archive to another

Mirrors listen on loopback, and know nothing of each other. A list of peers in `mirror.toml` would have been off by default. So a controller asks the archives that call it for whatever another lacks, and keeps that like any other backlog.
Each controller fetches its own copy, so a block may cross the network eight times. Controllers ask each other over the mesh, since the manual does not open the API's port between them.

## Shown on the real programs

With `kept_blocks_mib = 1` at 1,000 updates a second, the mirror was stopped, all seven controllers restarted, and all seven then got new disks in turn. The archive came back with no gap in 14,675 versions.
A second archive filled 96 versions of the first's, of which no controller had a copy. Each was run once.

## What is left

- If the start of a gap is lost everywhere, the archive cannot use the later blocks of that gap either, since it has no view to replay them on. Controllers go on keeping those for it, within their limit. Another archive's view could be fetched by pieces.
- Controllers passed on blocks, and not the separate series of plan changes. That [lost history](bugs/plan-history-lost-with-disks.md), and is fixed.
- The archive's log and the kept blocks are still two framings. The archive's has an index of links and groups versions, and stored archives would need its reader for ever, so one framing would delete little.
- The keeper runs on a fake clock in its own tests, and not in the simulator. It decides nothing about the log.

## As built

These are the details and figures of the design as it stood at 47547c68.

### After an outage

A block is the batch of reports that makes one version. Controllers keep blocks until every archive has them, so a mirror that was stopped or cut off fetches all that it missed.

This needs no setting. An archive tells the controllers every second what it lacks, signed with its key, and they pass that on to each other. A controller with a new disk learns of the archives that way,
and fetches the kept blocks from its peers, at 4 MiB a second. `CairnArchiveFallingBehind` [pages](../docs/reference/alerts.md) when a quarter of the room is used. If all of it is,
controllers delete from the longest backlog, so each key is sure of an equal share. They delete its newest blocks, since an archive can use blocks only as far as they follow on from its own.

**When an archive is gone for good,** remove its key from the plan, or run `cairn mirror --config FILE --retire`. That retires every archive of the key until it next runs, so first start any other that shares it. Up to four may. A new one in the same folder
on the same host takes the old one's place.

### Gaps

If the controllers that answer lack the next block, the mirror **leaps** after a second: it fetches the newest view without the versions in between. It also leaps over a [recovery](../docs/operating/recovery.md),
and after an absence of over 5 minutes, so that it is fresh at once.
The archive then has a gap. It asks for the missing blocks every few seconds, through restarts and with no limit, and fills the gap as soon as a controller or another archive that has them is back.
Archives need not reach each other, since the controllers pass the blocks on. Until then it keeps any later blocks and changes of the plan that it can get from the gap.
It cannot replay those blocks. `history` shows their reports on a link with `state_unknown`, and lists their versions as missing, with `blocks_only`.

A damaged or deleted file is a gap too. Damage is found by any read that meets it, and by a scrub that goes through the whole archive in a fiftieth of one core's time.
Controllers keep only their newest blocks of what an archive once had, so run two archives to be safe from damage to older files.

A read of a version in a gap fails. `why` and `history` say which range they could not search, in a line that starts with `NOT SEARCHED`. `why` says so too of any part of its time that comes after the archive's newest version.
What a recovery gave up is no gap. If the mirror has followed a rival history that an order then [supersedes](../docs/reference/recovery.md#signers), that history counts as given up. The archive cannot get the other one,
so it has a lasting gap from where the two parted until its first view of the new epoch.

A recovery makes one version of its own, whose proof is the operators' order. With an accepted loss, that version may also hold the work of the last few blocks, which were not known to be final.
`history` and `why` show their reports and changes under the recovery's version, and `cairnctl` proves them from the block that the order names.
