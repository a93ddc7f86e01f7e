# A trial of the operator's tools

A model tester ran the programs of 13b75d06, with seven controllers and three to five switches, on two cores of a busy machine. Each run was made once, unless a count is given.

## What held

- **Two archives at random.** One was killed, and had files damaged, cut and deleted, under replacements, restores, pardons and lossless recoveries. In 9 of 10 seeds both ended with the same `history`, `why`, `diff` and past reads. The other led to `filled-gap-blocks-repair`. The script is `two-archives-at-random.sh`.
- **Upgrades from eb3a524, 8d4d74e and 4f6cd8d,** with services, a policy, a drain, a revoked switch and a new operator. A past version kept its routes, export and histories. An old receipt and a signed change worked. A seventh controller returned after a pardon, on its old folder.
- **Going back** to 4f6cd8d and to eb3a524 by a recovery, and upgrading again. The receipts and the archive of the lost time halted nobody.
- **A recovery from an old backup and a copy of the archive.** Every kept version could be read from the mirror, before and after its restart. Pages of one event gave the same history as one page.
- **`backup` and `inspect`** on a running controller, 58 times through checkpoints. None failed, and no backup was behind a read from just before it. `inspect` caught 633 of 633 flipped bits in a backup.
- **203 variants** of the four tables. The only silent misread was a service's port `1.10`, saved as `1,10`.
- A switch's or an application's earlier key, an impossible threshold and a move onto another controller's address were refused.

## Seen, with no case

- A spreadsheet turns a service's port `07` into `7`, or `1.10` into `1.1`. `plan draft` shows the difference and does not object, as it would for a link. `service put` has no preview, and was not tried with such a file.
- A link's port `1/1`, saved as the date `01-Jan`, draws no objection either.
- `--unwire` with `--wire` of the same ports clears the link's ducts.
- `recover draft` lists a lost change's new switch as `switch number 4` in its links.
- After going back, the old release's nightly `backup` fails until the newer file is moved away.

## Read in the code, and not run

- A backup has no archives' claims. After a recovery with every disk gone, nobody keeps blocks for an archive that is away.
- A mirror that restarts behind damage follows again from there, in a later file. If it then leaps, its files are out of the order of versions, on which `History`, `headAt` and `versionBefore` rely.
- A fill that is interrupted between the views of two leaps may be stuck as in `filled-gap-blocks-repair`, with no damage.
- `archive.Newest` stops silently at damage. `recover draft` does not replay the archive's later, sound blocks on a newer backup.
- `Client.History` drops the missing ranges when it answers "not found" for a port whose link was removed within a gap.
- `import` into an exported folder leaves `.exported`, so its guessed regions and roles skip the guard for policies.
- `import` takes an `srlg` of `[1, 2]` or `101 102` for other ducts than `[2]` or `102`. Regions that are too long, or not UTF-8, can be merged silently.
- Two ditto marks (`"`) in a column of notes swallow the rows between them. So does a column of notes swallow the second role of an unquoted `firewall;nat`, in a file with semicolons.

## Not tried

Liars during any of these steps, a view of full size, an upgrade under load or with real bridges, a crash within `join`, and variants of the files that `import` reads.
