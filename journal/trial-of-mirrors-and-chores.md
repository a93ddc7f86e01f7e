# A trial of mirrors and of the operator's chores

A model tester, who wrote none of the code, ran the programs of 17bc9f12 on three cores of a shared machine. Each run was made once, unless a count is given.

## Found

| Bug | In short |
|---|---|
| [history-shows-unproved-words](bugs/history-shows-unproved-words.md) | A mirror can make `history` show a signer, an edit or a report that nobody signed. |
| [strangers-crowd-out-mirrors-readers](bugs/strangers-crowd-out-mirrors-readers.md) | A caller with no key keeps readers out of a mirror by holding connections. |
| [pruning-by-name-takes-later-log](bugs/pruning-by-name-takes-later-log.md) | Pruning an archive by the manual can delete later versions. |
| [mirrors-readers-share-one-allowance](bugs/mirrors-readers-share-one-allowance.md) | A mirror applies the limits for one reader to all at one IP address. |

## What held

| Tried | Result |
|---|---|
| 61 random chores on nine controllers, in two seeds, under an application's writes: replacing, adding, removing, moving, pardoning, restoring and pausing a controller, new operators' keys, kills of all and of the mirror, and 14 lossless recoveries from four survivors | All 349 saved writes were in the view, and once each in the archive's history, which had no gap. |
| 142 reads of 12 kinds in a storm of 150 updates a second, with 120 switches, drains and writes, asked again of the archive by version or by time | 116 were the same. The other 26 failed, while the test of connections ran. |
| `service history` of the 14 most changed services, against 199 statuses read at the time | All states agreed, and all paths that a status gave. |
| `service history`, `why` and `diff` in both directions, across a grant, an enrolment, a removal, and a service that became a line | They matched the changes made. |
| Eight exports of eight past versions at once | All worked. Of eight reads with `--at` at once, four were refused, as the limit on searches says. |
| `plan export`, and `export graphml` with `import`, for 210 services with lines and bandwidths | Each drafted back as no change. |
| A change of 40,000 links; one of 60,000; 400 drains | The first was in `watch`, `history`, `diff` and a past export, and the mirror was stale for about a second. The others were refused, with the limit. |
| 1,024 and 1,025 questions, 256 and 257 avoided switches, and a request over 256 KiB, at a mirror | Each limit was where the manual says. |
| The system calls of a controller and a mirror, through a move and a change, and the controller's through a recovery | All 65 are in the set that `hardening.conf` allows, by `strace` and `systemd-analyze syscall-filter`. |

## Not judged

- **256 mirrors.** 20 stayed fresh. With 64 on the controllers' three cores, 3 to 9 were stale at a time, and from 100 the cores were full and the cluster too went stale.
- **The units under systemd.** It would have had to write in the machine's own control groups, so it was not started. The agents' system calls were not compared either.

## From reading, and not shown

- Each mirror or copy keeps a poll and up to two streams in progress at its nearest controller. So about 86 with one key would fill that key's 256 requests there, short of the 128 mirrors that the limits allow.
- Controllers answer 640 polls a second, and a lease counts from when its poll was sent. Past about 160 followers, leases may run out between two polls.
- A fifth archive with one key gets only a warning in its log. No controller keeps blocks for it or has a metric of it, so no alert says when it is away.
- A controller rations connections by any key that TLS proves, listed or not. Thousands of made-up keys with one connection each might displace a reader that has several.
- `export csv --force` into a folder from `plan export` leaves `.exported`, so an old state could pass for an export of the present plan, as in [import-passes-for-export](bugs/import-passes-for-export.md).
- `diff 03:12 03:20`, typed at 03:15, takes the second time for yesterday's, and prints only the versions.

Seen once: `diff --flows` listed a backup as "was hops:2, now hops:2".

## Not tried

Recoveries with a loss, liars among the controllers, an archive of full size, and formats other than GraphML.
