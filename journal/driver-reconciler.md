# One reconciler, and what outlives what

## The problem

The old driver wrote to the bridge from a dozen chores, each with its own way with a full table, on a type of 105 methods.
Under a pipeline of permits one rule is enough: any part of what is wanted is safe, as long as nothing else is there.

## The pass

A pass writes the difference as one bundle. If that is refused, it writes the removals and replacements, and if those are refused it removes both.
Then it adds by halves, table by table and in one order of rules, and stops at a table's first "full". For 1,000 flows and room for 100 that takes at most 25 bundles.
What was refused is offered again each second, and not in every pass, so a repair at a full switch is still one bundle.

A seeded test of 2,000 steps changes limits, adds foreign flows and wants malformed ones. No flow ever comes while an unwanted one stays.

## Compiling only what changed

Four cores of a busy machine, 5,000 ingress rules on one port, no traffic. `go test ./agent/internal/bridge -run none -bench .` gives them, here as means of 3 runs on a bridge and of 20 with none.

| Change | Compiling and comparing | Until it is reported, on 3.1.0 | On 3.5.0 |
|---|---|---|---|
| One repair | 0.03 ms | 1.9 ms | 2.3 ms |
| All repaired | | 272 ms | 304 ms |
| One rule for a new service | 17 ms | 36 ms | 37 ms |
| All the rules | 243 ms from nothing | 1,336 ms in place of others | 1,698 ms |
| A start of the agent | | 292 ms | 294 ms |
| A start of ovs-vswitchd | | 393 ms | 468 ms |

Compiling everything at each change would have cost every repair the 243 ms. A new rule still costs a pass over all the claims and tickets, and a repair can wait behind it.
Only if its claim overlaps another are the ingress rules compiled again. A seeded test holds the result against `pipeline.Compile` after each of 400 changes, and fails at the twelfth if overlaps are ignored.

## When a rule is reported

After its bundle, and after the cache has been emptied, which happens at most every 100 ms. So a report can wait that long behind another.

| Option | Verdict |
|---|---|
| When the flow monitor shows it, as before | The cache may still forward by the rule before. |
| After `revalidator/wait` | It may end a pass that began before the change, and otherwise waits up to 500 ms. |
| **After a purge** | Built, on every release. On 3.5.0 a purge [was seen](pipeline-failover.md) to hold up forwarding for 72 to 117 ms under traffic, which is more than BFD allows. That has not been tried with this driver. |

A rule that the bridge cannot hold is reported gone. The controllers then expect nothing there, so their next step is taken as if it were gone. It is given up after a minute, since they cannot remove what they do not see.
A rule that has no flows because a port or a filter is missing is still reported, beside the condition.

## What outlives what

| State | Where | Outlives | Why |
|---|---|---|---|
| The decided table, the adjacencies and the tickets | A file that is appended to, and never synced | The agent and both daemons, but not the boot | A repair must not wait for a disk. After a loss of power the file may be any of its past selves, so it bears the kernel's name for the boot. |
| Tokens, and the neighbour | A note in the link's flow | The agent and the database | When ovs-vswitchd has been away, nobody knows what was on the cable. |
| Adopted ports | [The database](driver-ports.md) | All | |

Notes in flows were the other choice for the table. They would change in the same bundle as the rules, but go with `del-flows` and with the daemon.
With the file ignored on purpose, the trial of restarts loses datagrams, and the view has the service stopped in 40 versions. With it, neither happens.

## Details at 0dd39ee7

A driver may call `Reconcile` as often as it likes: the ports are listed at once, and a comparison with the view that is under way ends before the next begins.
For a link that is to be up, a tag is certified by the port's own record, since a receipt alone does not show that the statement was applied. For a link that the neighbour reported with no tag waiting here, `Settled` may rest on the neighbour's word.
A cost that comes during a handshake waits for the next one.
