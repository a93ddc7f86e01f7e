# Leads

Seen once each, with no case:

- `recover draft` shows a switch's key of the lost time as `REVOKES the key reader:...` (`Plan.Whose`), so signers are told of a reader that never was.
- No export keeps `REGION,REGION,none` rows. So `init` refuses, without `--force`, the export of a plan that has such a region: `plan export`, `export csv` and imported GraphML alike.
- `cairnctl watch` with a key that is then removed prints STALE and was still waiting 45 s later, with no word of the refusal.
- `recover apply` on a late survivor says "Nobody votes in that epoch until 2 of the survivors have entered it", though the epoch is running.

From reading only:

- A new empty volume with no `archive` folder leaves a running mirror stalled, since only a start makes the folder. After a swap under a running mirror the new disk has no `lock` or `name`.
- `Archive.base` moves on at the leap, so a second loss of the disk before the gap is filled drops that gap.
- `errFull` matches any `resource_exhausted`, so a reader over its rate may wait as if for room.
- `EffectOf` walks the network twice for each drain's end. It was not timed at 12,000 switches with hundreds of drains, against the 30 s of `plan apply`.
- A drain of a mistyped switch takes the objections of switch 0, as the error of `Aim` is dropped.

Not run: the agent's lock, third agents on a LAN, paged `NextHopTable`, stale routes, second drafts, proxies and tunnels before a mirror, controllers on full disks, liars.

The rig of lab/cases/plan sets `Dial`, so its agents use only TCP. Outages were played only with it, and not over datagrams.
