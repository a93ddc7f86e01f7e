# A trial of writes, tenants and lists of roles

A tester (a model) that wrote none of this code used it as a provisioning team would, and then as the thief of a key. Unless it says otherwise, each trial ran once, with seven controllers and 48 simulated switches on a busy machine.

## Method

Several Go processes shared one key. Some of their goroutines counted up in two services at once, on condition of a revision. The others created services that must not exist. All logged each answer.
So a lost write leaves a name out, one that is applied twice is refused, and a torn batch leaves two counters apart. The counters must come to the number of receipts.

## What held

| Trial | Result |
|---|---|
| 60 s with a crashed leader, five lies, a site cut off, a crash of all seven and a wiped disk | Of 5,094 calls, none was lost, repeated or torn, once writes had a nonce. The longest took 4.3 s, in an outage of 4 s. |
| A revocation, a new key, and then the loss of three controllers and a recovery, all under those writers | The same, of 5,611. Eight that met the recovery were told that they may or may not be saved. A watch went on through it. |
| A file of 50,000 rows at the default rate, with three controllers paused for 5 s, and a second `put` beside it | 55 s, and all carried. The one row took 5.2 s, since it queued behind the file's writes. |
| Data folders of 4f6cd8d, with no switches running; then a grant, 600 rows, and five copies of the Python example at once | All were saved. The stored plan's services kept their traffic from the application. |
| On real bridges, a thief's services from and to an appliance's ports, a link's port and the whole of each waypoint, while the policy and its roles changed five times | No packet came out elsewhere, and no barred one came out. This is now a test in lab/ovs. |
| Diverse pairs in 300 random networks, 144 of them under lists of roles | All were apart and within their constraints 70 rounds after the last change. The test had been given a wait of 400 more. It now checks both before and after that. |

## What did not

[Equal writes both won a condition](bugs/equal-writes-both-win.md), and [a condition on a long file](bugs/condition-on-a-long-file.md) held only in part. A stolen key could
[reach another's tenant](bugs/thief-delivers-to-anothers-tenant.md), [fill tables](bugs/restless-constraints-fill-tables.md), [stall rounds](bugs/heir-searches-without-bound.md) and [fill the log](bugs/padded-writes-fill-the-log.md).
All six are fixed. None needed a fault. Three were a cost that the quota did not count.

## Left as it is

- Writes go behind reports, so an overload starves them. I read that in the code, and did not time it.
- A service that is removed at a dead switch holds its number. With the default grant that matters after 138,000 of them, and revoking the switch frees them.
- A bypass heeds no constraint, and the checker does not model the count of long searches.
- The lab's simulated switches have no fence, so there `audit` reports one as missing at each tenant's port.

The starving, the checker's count and the simulated fences have since been fixed; see [writes under load](writes-under-load.md).

I did not try a recovery that loses versions, a thief that has a lying controller's help, a full turn of the ring of numbers, or the kernel's datapath.
