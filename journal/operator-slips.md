# Refusing operators' slips

**Problem.** Valid changes did harm without a word. A folder exported last week drafted the removal of this week's firewall policy.
A drain of the only firewall was certified. A drain of a minute replaced one of four hours, and a rewire ended one. A switch in the region
`east.` escaped the policy for `east`, and the signers of a founding plan saw only how many policies it had.

**Where to refuse.** The cluster's rules must replay old blocks to their old roots, and these are slips by people who hold the
keys, not attacks. So the tools refuse, with one kind of error that `--force` overrules.

**Stale folders.**

| Option | Outcome |
|---|---|
| Stamp the folder with the plan's hash, and refuse any other plan | Refuses the second edit of a folder after its own first was applied, and any edit after a change of keys. People would learn to force. |
| Merge three ways | The draft would differ from the folder that the operator has just read. |
| Keep the exported copy, and refuse only rows that the plan has changed since and the folder contradicts | Chosen. It names the row. |

Comparing rows misses a policy that was removed with this folder and then put back by someone else, since the plan again equals the
export. It also does nothing for a folder with no copy, such as the founding one or an earlier release's export. So there is a second rule:
only an export of the very present plan may lift a policy unasked.

**Drains.** The preview samples 2,000 pairs of a large network, which can miss a small region's firewall. But whether a route exists
needs no search: both ends are in one connected part, and that part has a switch of the policy's role. Counting by parts is exact, and a
seeded test compares the count with the router's on 300 networks. A drained switch's own routes do not count, or every drain of a
switch would need force. The check runs on the planned links and again on those that are up, since the second firewall may be dead; that
costs one read of the network. It also runs at each moment when another drain ends, because a short drain can hide what a long one cuts off.

**Rewiring.** A link's drain is stored at its lower-numbered end, so it survived a rewire of one end and not of the other. That rule
stays, for the old blocks. `draft` refuses the second case, and when forced writes the undrain into the change, where signers see it.
`apply` checks again, since the drain may be newer than the draft. A drain that commits between that check and the change is still
missed. Plain removal of a drained link is allowed: it is the usual way to retire one.

**Regions.** An edit distance would catch `eats`, but would also refuse `dc1` beside `dc2`. So only names with the same letters and
digits are refused, and signers are shown every region that no policy names. The earlier check gave up entirely on a plan that already had
one such flaw; it now passes over only the flaws that were there.

**Backups.** The documented command refused its own file on the second night. Dated names would need pruning, and deleting first leaves no
copy for a while. It now writes beside the file, reads the result back and renames it. Replacing brought new ways to lose the good copy, so it
refuses another cluster's file, a newer version, a controller with no memory, and anything that is no backup, such as a key.

**Recovery orders.** Only a sentence in bold kept operators from signing two orders for one epoch. `recover sign` now remembers beside the key
what it signed. Two majorities share an operator, so one of them is refused. A copy of the key elsewhere does not share that memory.

Several of these choices did not hold. The cluster now checks drains itself ([admitting-changes.md](admitting-changes.md)); see also
[stale-folder-undoes-rollback](bugs/stale-folder-undoes-rollback.md) and [mistyped-region](bugs/mistyped-region.md).
