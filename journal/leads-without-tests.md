# Known and suspected bugs that have no test yet

Models who wrote none of the code tested 17bc9f12, and one read the manual and the journal for caveats that describe a loss, a leak or a wrong answer. What they showed by a script is in `lab/cases`.
These have none. Each needs a test that is expected to fail, and then a fix or a proof that there is none.

## Admitted by the manual or the journal

| Kind | What | Source |
|---|---|---|
| Loss | After a reboot, a wrong `vouch` or a restore with memory, a controller can vote from an old disk. Beside two liars the log can then fork. | [old-disks](old-disks.md) |
| | An old copy over a running folder counts as a fault until it is seen. | [watching-the-folder](watching-the-folder.md) |
| | A recovery with too few survivors loses changes, and removed keys return unless a receipt names them. | [recovery-revives-removed-key](bugs/recovery-revives-removed-key.md) |
| Leak | A filter with a wrong zone, a group or a `learn` mixes tenants' connections until the agent sees it. | [pipeline-zones](pipeline-zones.md) |
| | No policy stops a path whose ends and waypoints hear nothing. In the upgrade from the seventh release, no path is repaired or removed until its switches are moved. | [limits](../docs/reference/limits.md) |
| | An appliance's VLAN can pass to another tenant after a power cut that follows a burst of new tenants. | [appliance-vlan-passes-to-another](bugs/appliance-vlan-passes-to-another.md) |
| | On the kernel's datapath, a firewall whose daemon is dead passes what it has cached. | the README at e20d7b77 |
| Attack | A thief of a switch's key silences it, and sends into the legs that it carried. A tap learns a link's token. Five removed keys can halt a recovered cluster. Forged handshakes keep switches out. | [threat model](../docs/threat-model.md) |
| | A forger that also jammed was once not convicted. | [record-check-of-source-routes](record-check-of-source-routes.md) |
| | Nothing checks again a signature that Cairn's own arithmetic accepts. A reader's key hands in a signed change without the checks of `apply`. Mirrors take tokens with no audience. | [leads-reads](leads-reads.md) |
| Wrong answer | A change that was locked before an outage commits after its expiry. | [backdated-block-commits-late-change](bugs/backdated-block-commits-late-change.md) |
| | `audit` passes IPVS, ebtables, BPF hooks and switching chips unseen. | [nftables-unseen](bugs/nftables-unseen.md) |
| | A lying leader moves a history's times by 10 s. Three fast clocks end a drain early. A resumed virtual machine calls an old answer fresh for 500 ms. | [wrong-clocks](wrong-clocks.md) |
| | A port `07` that a spreadsheet saved as `7` passes in a first plan. | [leads-backlogs](leads-backlogs.md) |
| Stop | A switch has 4,153 link numbers and 32,496 adoptions for life, and nothing warns. | [driver-ports](driver-ports.md) |
| Lost packets | Repairs that find no room are stopped after 30 s. A busy switch's failover loses up to 497 ms. | [bandwidth](bandwidth.md), [pipeline-failover](pipeline-failover.md) |
| | A new constraint, an unwiring with no drain or a new filter loses packets for some commits. Oversize packets get no ICMP. The searches for pairs and for room can miss. | [limits](../docs/reference/limits.md) |
| Delay | A storm of 150 s at 120,000 switches, with two liars and uneven traffic, had a p99 of 4,117 ms. The tenfold network has not been run since it had 14 to 44 s. | [promise-4-missed](bugs/promise-4-missed.md) |
| | On slow or lossy lines a link's report waits behind a table, once for 33 s. After a load some switches hold changes for 6 s. | [leads-volumes](leads-volumes.md) |

The first three are [shown to have no whole fix](losses-with-no-fix.md).

## Seen once, or only read

- A line's `from_vlan=0` takes the whole port.
- `service put` stopped after 44 of 300 rows that `service apply` took.
- After a reboot the new agent ran on a switch that was not moved. A path that was not moved lost its failover when a switch of its backup was.
- The preview of a lowered capacity named the wrong link. On a ladder of 300 rungs, 2 of 10 diverse pairs never got their second path.
- On starved cores, counters lost 88 of 200 packets, and 4,000 lines stood at 256 installed for 100 s.
- A tenant's port that is adopted after the move is unfiltered, though the switch had an ingress filter. An end with a VLAN may turn S-tags into C-tags.
- [Older leads](leads-after-source-routing.md) are not all followed up.

The ninth release's fixes left more: see the ends of [commands-that-stand](commands-that-stand.md), [a-right-to-room](a-right-to-room.md), [lines-at-filters](lines-at-filters.md), [shielding-the-host](shielding-the-host.md) and [holding-a-lost-hand-over](holding-a-lost-hand-over.md), and the leads of the trials of [the commands](trial-of-the-commands-fixes.md), [the edges](trial-of-the-edges.md) and [room and archives](trial-of-room-and-archives.md).

Later fixes left those at the ends of [status-needs-a-witness](status-needs-a-witness.md), [renewing-tags](renewing-tags.md), [counting-each-packet-once](counting-each-packet-once.md), [judging-the-way-there](judging-the-way-there.md) and [rejoin-passes-to-wrong-folder](bugs/rejoin-passes-to-wrong-folder.md).
So did the trials of [the clients' record](trial-of-the-clients-record.md), [the upgrade](trial-of-the-upgrade-to-rules-5.md), [filters and ports](trial-of-the-filters-and-ports.md), [counters and ping](trial-of-counters-ping-and-restarts.md) and [tags](trial-of-constraints-and-tags.md).
