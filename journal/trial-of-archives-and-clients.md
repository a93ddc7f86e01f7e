# A trial of archives, clients and the upgrade

A tester (a model) who wrote none of this code ran the real programs on three cores of a busy machine, mostly on the preset `small`. Each run was made once, unless a count is given.

## What did not hold

| Finding | State |
|---|---|
| One archive's old gap could take all the room from another | [Fixed](bugs/old-gap-crowds-out-archive.md) |
| A program that reads as it watches could not tell its stale updates from a lost quorum; a diff turned stale for nothing | [Fixed](bugs/reads-turn-watch-stale.md), though such updates are still tagged stale |
| Plain callers with compression off were refused, and a barrier's reply had lost its field | [Fixed](bugs/plain-caller-taken-for-old.md) |
| A proxy that ran as root let everyone in | [Fixed](bugs/proxy-lends-its-user.md), for proxies that mark their requests |
| An archive went on writing to a deleted log | [Fixed](bugs/archive-writes-to-deleted-log.md) |
| A gap whose start is lost stays empty | [Open](bugs/lost-start-spoils-gap.md) |
| The upgrade's steps said that plain callers need no change, and the Python example could send no token | Mended |

## What held

- **Two archives, one of them abused.** Controllers kept 1 MiB of their newest blocks. The second archive was killed for 35 s, had a log overwritten in the middle, its first log deleted, its open log cut and then deleted, and every view damaged.
  After each, the histories of a sample of links were compared with the first archive's. They agreed in every version that both said they had searched, and each gap closed, but for the one above.
- **A disk that fills.** With the archive away, another file left 8 MiB free on one controller's disk of 200. Within 5 s its kept blocks were down from 18 MiB to the new limit of 12, and it logged the loss.
  It stopped a little later, when its write-ahead log needed a segment of 16 MiB. So half of the free room is no reserve on a disk that is nearly full anyway. The archive got everything from the other six.
- **The upgrade from 4f6cd8d,** twice, with seven controllers killed under a load of 1,500 updates a second. In one run two had been dead for a second. All voted again within 2 s.
  The old mirror's last version and an earlier one exported the same links and flows afterwards, and a link's history was the same. Nobody was blamed. The old `cairnctl` named both protocols. The old mirror turned stale, but its log gave only the first cause, a refused connection.
- **Data of all three releases** passed `TestUpgradeFromAnEarlierRelease` after the changes above.
- **Later rules.** Six controllers were built with rules 3. The seventh halted, with its data or with none; the mirror turned stale; a new copy and `inspect` failed. Each named the versions, and none blamed anyone. Reads of single facts and routes went on.
- **A pardon,** by the manual, of a controller convicted of forgery. With two others then killed, a change was certified with its vote.
- **Names.** No command, flag, setting or documented metric of 4f6cd8d is gone. The Go names that went are in none of its documents: methods of internal types that `agent` has aliases for, fields between peers, and `heeded`, `called_switch` and `called_link`, which only a client that checks for itself uses.
- **`inspect`** found a file of kept blocks that was cut to a third.
- **Memory.** In six rounds of 300 switches rewriting their flows, an archiving mirror peaked at 1.5 GB, and that of 4f6cd8d at 1.2.
- **Tests.** The console's banner test passed 11 of 11 on cores shared with the race detector, under which the tests of archives, tokens and watches passed too. Two planted bugs were caught: a history that hides its gaps, and a filler that ignores a recovery's folded blocks.

## Not tried

The reference network, and so the filler's rate and the time that a large archive takes to start claiming. A lying controller against the keeper on real programs. A real proxy or browser with a token. A crash in the middle of `join`, which was only read.
The mark `restored` on a cluster recovered before the upgrade. The upgrade under the checker, which the drills of mixed releases had. Whether the replaced tests of pardons' nonces and of lanes are as strict: they were only read in part.
