# A wider record check

The tester was a model that wrote none of the product. It found two bugs, neither a loss nor a leak: [a line loses a third tag](bugs/line-loses-third-tag.md), which is open,
and [a history overlaps](bugs/history-overlaps-when-time-goes-back.md), which is fixed. It also found that the CI's record check could fail by chance.

## The promises that were not judged

| Promise | Now | Still not judged here |
|---|---|---|
| A receipt from before five disks survives a power cut of all, and a recovery | `powercut`, `powercut/recover` | with liars at the same time |
| 99% within 500 ms at 5,000 a second | `-timed`, for each episode | separate machines; more than 400 switches |
| Votes by UDP, and the head start | only by their effects: every run loses, delays and repeats datagrams, and restarts controllers | UDP barred between controllers; a flood; a view large enough for the head start to matter |
| A line has its ports to itself, passes the firewall both ways, and has one path | `-lines`, on tables. `lab/ovs/storm -lines` has real frames. | on real bridges: whole ports, and frames that are not IP. Displacement by the operators' lines. |
| Each ingress has its policer; no lasting overbooking; a service with room is carried | `-bandwidth` | who gets room first; a grant's total; a lowered capacity; the policer's real rate, which `lab/ovs/sold` tests |
| `service history` is the status of each version; `--at` names the right version | `-history`, through the client's calls | the causes in words; `cairnctl`'s reading of times |
| An upgrade and its way back lose nothing | `upgrade`, with a power cut in each mixture of releases | the last release's agents and clients, and services through it, which the runbook's test has |

**Real packets stayed in `lab/ovs/storm`.** It already judges each frame on each link, under liars, and has nine planted leaks. Its faults are the bridges', and the record check's are the controllers'.
Joining them would have meant one network of namespaces for both, which did not fit the time. So no run has real packets *and* power cuts or recoveries. The storm got two lines instead, one with a policer, and no plant for them.

## The power cut

`remnant` and seven times `vanish` cut the power in turn, at a random moment, and the switches then show their certificates, which would hide a loss. So `powercut` strikes all at once as a switch gets a receipt,
leaves the two newest disks down, and keeps everyone who has a certificate away until a stranger has had a fresh answer.

At first only 1 cut in 11 left the receipt's certificate on no disk. It now drops the packets in flight too, and counts only the disks that return: 2 of 9 cuts on the frozen code.

## False alarms

The first two were seen, and the rules replaced. The lead, a model who wrote neither, read both against the manual and the code.

| Rule | What it demanded | Now |
|---|---|---|
| After a crash of all, any three give all that was saved | A switch's receipt too, within 5 s. It failed in seed 41001, where the one switch with that receipt was cut off. The manual exempts just that. | What five disks had, at once. A receipt, once its switch is in reach. |
| What is saved stays | No link down while its frames pass. It failed a play of the CI's `record/lies`: an agent restarted with a new key and reached no controller, and its neighbour gave the link up after 10 s, as it must. | That case is excused, unless both ends were served meanwhile. |

A third failed `record/lies` in a whole run of the CI. s16 was revoked at 123.9 s, its neighbour s2 restarted at 124.4, and answers then had their link down though its frames passed.
That is right: a new boot needs a handshake, and a switch gives up a link whose other end is revoked. The link was already unusable. The rule excused this only after a new cost, and now also after a new boot of an end.
The same record holds under the new rule. A second reader, a model, agrees that the old rule was wrong, but finds the new one **looser than it need be**: it counts a boot of either end, in any order with the revocation.
A revoked switch is restarted with its new key, so a link that stayed down after that would be excused until its next change. The rule on the final view still applies. It was not narrowed, since a revoked end's restart may rightly take the link down too.

Five more corners were found by reading, and never seen. Two other models have [read these changes](second-reading-of-the-last-changes.md#the-record-check).

- A put that a lossy recovery gave up, and that was saved again with another result, may have had its rules. Its packets are now lawful.
- A rule may name a new link before a switch on the way has its number. The packet is now followed again.
- A farewell could overtake the next agent's frames. Cables now keep order.
- A folder's image is old only if the controller has voted since. That is now awaited.
- A watch's update was dated after a wait for a lock.

The new rules had false alarms of their own: a history that began before the cluster, a time within a recovery, and an old path that already has the new bandwidth.
Before an upgrade is finalized, statuses, the order of a key's writes and clients' blame broke their rules, since the last release's rules lack them. They are not judged until then.

## Planted faults

`-plant` now takes several records, and fails for any rule that caught nothing. On those of 45001, 45002, 45003, 45011 and 41004, all 78 faults were caught, and every rule caught one.
Three rules had had no plant: those on recoveries that lose nothing, on alarms, and on getting going again. The last comparison of statuses with the tables, `agreed`, reads no record and still has none.

Two bugs of `lab/sim/planted` were also built into the controller, and run under `powercut` with seed 44001:

| Bug | Result |
|---|---|
| A lock is not stored | Caught within three cuts, by "a version has one root" and "a stream never goes back". The rule on the first answer's version did not notice, since the lost numbers were used again. |
| A vote goes before its sync | **Missed** in 13 cuts. Probably the sync is over before the order to crash arrives. The simulator catches it. |

## The runs on 80400beb

The controllers and agents were frozen by then. All runs had four cores that others shared, beside the full CI. Unless a row says otherwise there were 24 switches and 60 updates a second.

| Seed | Load and faults | Episodes | Checks | Verdict |
|--:|---|--:|--:|---|
| 45001 | lines, bandwidth, history; four power cuts, forgers, thefts, recoveries | 11 | 448,292 | held |
| 45002, 45007 | the CI's `lies` | 12, 13 | 515,648, 527,772 | held |
| 45003, 45008 | the CI's `faults` | 11, 14 | 588,958, 683,015 | held |
| 45005 | lines, bandwidth, history; drawn faults and lies | 11 | 597,246 | held |
| 45009 | the same | 11 | 496,753 | **failed:** the history that overlaps |
| 45006 | an upgrade from 5be4ffd7 and back, with lines; five power cuts | 6 | 373,721 | held |
| 45004 | 5,000 a second, 400 switches, no fault | 1 | 722,871 | **failed:** a median of 2.2 s, and controllers stayed stale. No other rule broke. |
| 45011 | 400 large updates a second, two disks full for 30 s | 1 | | **failed:** 3.6% took over 500 ms, on cores that were 93% busy. No other rule broke. |

The last two most likely show too few cores. But neither met the 95% that the tool calls an overload, so they count as failures, and were not repeated.

**Promise 4 held only on earlier code, in one run.** Seed 41004 had twelve cores, some shared, at the start of this work: 5,000 a second from 400 switches.

| Episode | p50, p99 and worst, in ms |
|---|---|
| no fault | 91, 188, 404 |
| two killed, and restarted | 89, 293, 778 |
| one paused, and one cut off | 91, 384, 909 |

No liar was tried at that rate.

**Real frames,** just before the freeze: `lab/ovs/storm -lines -seed 43002 -seeds 4 -rounds 10` had 114 faults and 333,133 frames, and none astray. Lines delivered 16,288. With lines it sends at most two tags, since three show the open bug.
