# retire-drops-backlog

**Found by** a model tester of the operator's tools and the clients, at 0359c2ef. The case is in `admitted`.

**How it showed.** An archive was stopped and moved. Meanwhile the switches reported more than `kept_blocks_mib`, which is 1 in the case. The operator ran `cairn mirror --retire`, as `mirror.md` says to after a move, and started the mirror.
The archive then lacked about 180 versions for good, and a link's cut with them. It showed in 3 of 3 runs, and 3 of 3 controls with no `--retire` had no gap.
It also showed in one run that started the mirror straight after `--retire`.

**Step 8 of the changelog's upgrade does the same:** "run `cairn mirror --retire` once before you start it". The old mirror cannot follow the new controllers, so it always has a backlog.
With `EARLIER` naming the programs of 13b75d06, it showed in 3 of 3 runs, and one control passed. With the default setting the backlog must pass 512 MiB.

**Promise.** "Controllers keep the log until every archive has it, so a mirror that was stopped or cut off fetches all that it missed", and the upgrade's steps lose nothing saved.

**Class.** loss.

**Cause.** `Retire` (mirror/claim.go) sends the claim with number 0, which ends every claim of the key. It makes none for the archive in the configured folder, so `surplus` (blocklog/retain.go) deletes that one's backlog at the next trim.
By the code, another stopped archive with the same key loses its backlog too. `upgrade-drops-archives-blocks` differs, since there the old mirror never had a claim.
A mirror that gives its folder a new number knows the old one, so it could hand over just that claim, with no step for the operator.

**Fix.** A retirement ends the claims and their alerts at once, but the controllers keep what they have room for during a week, as for [archives that nobody knows of](../copies-and-room.md). To hand over one claim would have missed a second archive with the same key, and a copy cannot tell whether its original still runs. The cost is that `--retire` frees no disk for that week.

**Test.** `TestARetiredArchivesBacklogWaitsInCaseItHasOnlyMoved`, and `lab/cases/admitted/retire-drops-backlog`.
