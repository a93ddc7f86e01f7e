# A trial of relaying and of contested keys

A tester (a model) who had written neither tried both, on five cores of a busy machine. The times below are single runs.

## What did not hold

| Bug | In short |
|---|---|
| [in-force-on-doubtful-flows](bugs/in-force-on-doubtful-flows.md) | `plan apply` called a policy in force on flows that `trace` doubts. |
| [half-proved-change-lasts](bugs/half-proved-change-lasts.md) | A lying home could leave a switch with the links of an undone change. |
| [second-agent-contests-key](bugs/second-agent-contests-key.md) | Running `cairn-agent` by hand beside its service cost the switch its key. |
| [one-liar-stops-all-relaying](bugs/one-liar-stops-all-relaying.md) | One switch could spend all of a controller's room for polls. |
| [new-key-clears-twins-flows](bugs/new-key-clears-twins-flows.md) | A new key ended the doubt about a twin's flows before any survey. Fixed later. |
| [replayed-poll-counts-as-relayed](bugs/replayed-poll-counts-as-relayed.md) | A repeated poll raises a false alert. Open. |

## What held

**No false contest.** Two drills of 2,400 switches at 400 updates a second, across round trips of 25, 45 and 60 ms, had no violation and lost no update. The checker counts a contest of a key that nobody stole as one.
Both broke promise 4, with a p99 of over 6 s, on cores that were overloaded and shared with other tests. They say nothing about latency.

| Workload | Faults | Most switches that one controller logged as relayed | Most cores for a controller |
|---|---|--:|--:|
| `national-grid` | `replay` and `bad-route`; a crash 10 ms into the failure of the grid, one as switches return, then five at once | 408 | 0.55 |
| `national` | `echo`, `replay` and `stale-read`; a crash in the hurricane, dc3 with the grid, then all seven as switches return | 568 | 0.61 |

The second ended with 38 of its 4,000 services out. That was not looked into.

`TestReplaysOfEarlierRunsContestNoKey` adds a liar that replays old reports and records to a crash loop with power cuts, relaying and recoveries. With a boot planted to count as won at its first report it fails, and the plain crash loop passes.

**On real bridges,** with the agents' packets silently dropped:

| Trial | Result |
|---|---|
| A ring of 15, of which one is heard. The link furthest from it is cut as the dropping begins. | saved after 6.2 s, and its repair after 0.3 s |
| One of those agents is killed six times, and another is paused for 4 s | no contest |
| 115 audits: before, while 14 switches poll, and after | all exit 0 |
| A ring of 7, of which only the firewall is heard. A policy binds 1,501 services. | in force within `apply`'s 3 s. The sampled service carried again within 13 s, and no sampled packet missed the firewall. |

**The changed tests** each failed with a planted bug.

| Test | Planted |
|---|---|
| `TestAThiefCannotSilenceASwitchUnmarked` | a boot ends the mark; a replay restores it; a new key does not end it |
| `TestSwitchIsToldUnaskedOfThePlanChangesThatConcernIt` | no news of a link; none of a revoked neighbour |
| `TestWhatOnlyAnotherHomeToldOfIsUndone`, which has no neighbour to shut its side | a home ignores a new digest |
| `TestASwitchPastTheLimitOnFlowsIsNamed` | a full switch is not named |

Two more were checked later in the same way, and each failed with every plant.

| Test | Planted |
|---|---|
| `TestAnOutageLeavesTheDeadlineAsItWas` | no term is skipped; a peer that does not vote counts as a voter; a deaf one does |
| `TestAReplayUnderATrueOldRootIsRefusedAndCountedAsDoubtful` | the replay is not recorded; it is blamed |

`rig.AwaitRoute` was only read. It lets a route start at the next switch only if a key was stolen and the view shows the mark, and still demands the firewall and the cost.

## Left as it is

- A neighbour that signs a link down, and goes on with its keep-alives, has `audit` doubt the other end until that next reports. It marks nobody absent. This was read, not run.
- Relayed reports skip the gateway's gate. A poll is verified before its reports are, and they have a switch's usual share of the home's room.

## Not tried

More than 2,400 switches; rings of over 15 real bridges; real controllers rolled back to old disks under a restarting agent; and a lying neighbour on real bridges.
