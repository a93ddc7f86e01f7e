# What voids a recovery order, and who says so

**Problem.** An order rests on what its signers knew. Three bugs came from their not knowing enough: [old-copy-survivor](bugs/old-copy-survivor.md), [abandoned-order-erases-policy](bugs/abandoned-order-erases-policy.md)
and [rival-epoch-low-threshold](bugs/rival-epoch-low-threshold.md). In each, somebody in reach held a certificate that proved the order wrong, and had no way to say so. The new cluster was fresh and wrong.

**Decision.** Two nets.

1. *Before the signatures.* The desk keeps a receipt of each change that it saw certified. `draft` takes a receipt's certificate as one more lock, for which it then lacks the blocks, and its votes expose old copies. No new rule was needed.
2. *After them.* Any party may show a *testimony*: its newest certificate, and the changes of members that it has followed. `Lineage.Judge` is the one place that weighs it. A controller that it convinces halts, stores the proof and shows it to its peers, by the
   same path as a fork. New members ask all the old ones, and wait 3 s before the epoch's first vote.

**The hard choice: a site that comes back.** An order that accepts a loss may remove a whole quorum. If those come back, they certify a block within a second.

| Rule | What happens |
|---|---|
| No later version voids such an order (the last release; see [returned-sites-split-cluster](bugs/returned-sites-split-cluster.md)) | An abandoned order erases a policy. |
| Every later version voids it | Any return of the lost machines, even months on, stops the cluster that replaced them. |
| A version voids it up to the order's expiry | The same, for a day. |
| Only until the first block | A switch that is a second late with its proof is ignored. With the old controllers stopped again and no receipts, the switch's proof came after the first block in the one run that was tried. |
| **A version voids it if it is dated before the epoch's first block** | Chosen. The order was then wrong when it began, and it does not matter how late the proof comes. |

The first block's time is not in the view or the lineage, so only controllers that saw it apply the last rule. Those are the first quorum. They store it, and the others pass proofs on to them: see [restart-forgets-first-block](bugs/restart-forgets-first-block.md). A member that starts late cannot tell an epoch that has begun from one that has not, so it may
halt on a returned site's version; it asks the new members too, and their certificate ends that halt.

**No veto.** A proof takes a quorum of the membership that the order ends, or the operators. It counts only while the order's own epoch lasts. So five stolen keys of the old controllers can halt one recovery, and not the next.

**Rival memberships.** A switch's hello names its roster's hash. A controller that does not know it asks for the changes. To put them in every hello would cost about a kilobyte for each change and switch. The halted controllers keep the proof, so the next
`draft` names the rival without being told, and its followers cross. An order could instead have superseded every membership older than its accepted loss, unnamed. Two epochs would then share a number with nothing signed to order them, so that was dropped unbuilt.

**Not done.** "Call no recovered view fresh until a switch is back" would cover a rival's followers that cannot reach any controller that they know. It would also keep a cluster with no switches stale for ever. A rival that parted from an earlier epoch than the
order's parent halts nobody, by the rule against vetoes; `--supersede` lets its followers cross.

**Cost.** 3 s, once for each recovery. A hello is 34 bytes longer.

## Details at 0dd39ee7

### Who is asked

Before its first vote each new member waits 3 s, and asks all the old controllers what they know. It asks the removed ones again each second while the epoch lasts, and they show the first version that the order loses. Switches, mirrors and desks show their newest certificate when they connect, and a switch also shows a list of controllers that the order does not name.
If any proves a version that the order neither keeps nor gives up, or such a list, the order is **void**. All its controllers then halt, tag reads stale and raise `CairnControllersHalted`. Such a proof takes the old quorum's keys or the operators', and halts only in the order's own epoch; afterwards it raises `CairnVersionsLost`. A rival order that the present operators have signed, and that has a block, halts in any epoch.
