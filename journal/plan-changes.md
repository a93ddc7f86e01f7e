# A change of plan has to reach the running network

## The problem

Three faults had one cause: an agent copied something from the plan once, and kept it.

- It signed the floor of the day as a link's cost. Raising a floor from 10 to 11 quarantined a working link, lowering one moved
  nothing, and a link that was cabled before it was planned stayed at cost 1. The preview took every planned link to be up at its
  floor, so it showed none of this.
- It read its planned ports at each survey, about every 15 minutes. Until then an unwired port took labels, and a label can say that
  its packet has passed the firewall.

Every test had founded the cluster with its final plan. We first wrote the ordinary orders of work as tests on real bridges
(`lab/ovs/replan_test.go`), each comparing all routes with the preview. Eight of the first nine failed. Only a change of policy
passed, which needs nothing from an agent.

## A link's cost

| Option | Why not, or why |
|---|---|
| Tell the agents, and have them shake hands again at the new floor | The link is below its floor from the change until the new statement commits, and for ever if an agent is cut off. |
| Use the greater of cost and floor | Does nothing for a lowered floor, and changes what stored links mean. |
| A statement with no cost, resolved by whoever reads it | A released client reads cost 0 as "down". With a new form of record it fails on every such link. |
| A flag beside the signed floor | A released controller ignores the flag and stores the link without it. Its blocks would then replay to other roots after the upgrade. |
| A statement with no cost, resolved by the view into the ports' records | Chosen. |

We built only the last. The view writes the plan's cost into both records, and again in the version that changes it: two writes for
each changed link. The mark that says "this cost is the plan's" is bit 32 of the stored cost. The released decoder reads that varint
into 32 bits, so it drops the mark and has the right cost. We found that by reading the decoder for a place to fail cleanly, and
found a place to succeed. `TestUpgradeLeavesAnEarlierAgentAndReaderWorking` runs the released `cairnctl` and agent against it.

No old block holds a statement without a cost, since that was malformed. The price is an order of upgrades: a released controller
still finds one malformed, and would accuse an upgraded one that relayed it. So all controllers go before any agent. A stolen switch
key could send such a statement during the rolling upgrade itself. A switch of format that the operators sign would close that
window; we did not build one.

An offer says whether its sender takes such a statement. A released neighbour does not, and is given the present floor as before.

## The preview

It now starts from the links that are up, and judges them with the view's own rule, `fact.Link.Status`. Signers have no connection,
so the draft carries the links' state. Signing that state was the alternative, but the cluster could not hold a change to it: some
link has always flapped since. Instead `apply` judges the change again and refuses new losses. It does not refuse a route that
merely moves otherwise, or no change could be applied in a storm.

The old preview also counted a route as moved when only a floor on it had changed.

## Telling the agent

Polling each second would be 36,000 proofs a second at full size, for changes that come a few times a day. So a home pushes. At a
plan change it wakes each session's writer, which compares the switch's own links in the two plans. Nothing is queued, and a home
that skips versions still tells the difference. A released agent accepts the unasked record too, so it gets this fix unchanged.

From submitting a change to the gate's change on the bridge took 21 to 58 ms, median 30, over 40 changes (four controllers on
loopback, a loaded machine, the commit included).

Reading the old code for relatives found three more holes:

- At its start the agent took the wiring from any certified version, so a liar could offer one from before the unwiring. The first
  wiring must now show this run's boot nonce.
- A revoked neighbour's port kept taking labels. One proof of the wiring and every neighbour's enrolment would not fit in a message
  at 4,096 ports, so they are proved apart, and the newest version holds for each. A port stays shut until its neighbour is proved.
- A planned port took labels whatever was plugged into it. "Plan, then cable" opened the port to the host that was still on it.
  Now the planned neighbour must have signed a handshake since the carrier last changed. We had rejected that before, because an
  agent that restarts with no quorum shakes no hands. The answer is to leave the gates alone until the certified record is read, and
  to take the far ends from it.

A link that fails by keep-alives keeps its gate. Closing it would drop traffic whenever a neighbour's agent crashed, although the
cable has not moved.

## The fence

It was one drop flow for each port with no link. That fails open: a port added while the agent was stopped, or with the table full,
took labels. And `audit` could not check it, since the view does not list host ports.

| Option | Cost |
|---|---|
| A drop for each untrusted port | Fails open |
| Each label rule once for each trusted port | Rules times ports |
| Gates that resubmit under a made-up input port, which the label rules match | Every installed rule must be rewritten at the upgrade |
| One drop, and gates that set a register bit and resubmit | Chosen: one more look-up, in the bridge's slow path only |

Described literally, the drop would have made a released `audit` report a black hole for every service, since it follows an unknown
condition both ways. So the driver gives both flows a label that no packet bears, which the released tracer never meets.

The old drop flows had, by accident, told `audit` of every host port as a place where packets enter. It now takes those from the
ports that a bridge's flows name.

## What the bridge must be

We meant to mend the fail mode. But setting it empties the flow table of a bridge with no controller, operators' flows included,
and on one with a controller it takes away the site's own fallback. So the agent refuses, and names the command. The fail mode is
not in OpenFlow, which is why the agent now speaks a little OVSDB. It asks afresh each second rather than monitoring, so a restart
of the database needs no handling. We have no bridge older than 3.0; the test relays to a real one and spoils the monitor request.

The MTU is mended, since that harms nothing. The testbed had set 1,600 on its cables, and so hid that the default loses every
full-size packet. It now uses the default.

## Results

Four bridges, probes every 2 ms each way and a TCP stream; five runs, three of them on two cores. No packet bypassed the firewall,
and the routes always equalled the preview.

| Work | Packets lost |
|---|---|
| Raise a cost, raise it past the detour, lower it | 0 |
| Cable then plan; plan then cable | 0 |
| Unwire, wire again or rewire an idle link; revoke a switch off the path | 0 |
| Drain a busy link, then unwire it | 0 |
| Unwire a busy link | 60 to 105: the gates close before the detour is ready |
| Change a policy | 16 to 65: the first switch drops until a path meets the new one |

Both losses are the safe side of a choice. Holding the gate open until the path has left would be the hole that we set out to close.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Large plan changes

A plan change can be a megabyte, and take half a second to verify. Reports would wait for both, so the homes keep it out of the lanes at first. A client gives
it to all of them, and they verify it side by side. The leader's successor then waits one *turn* and puts it in its lane. The next home waits two turns, and the rest three, by when
it has usually committed. A turn is the promise (500 ms) for each MiB, in whole heartbeats, so a change of under 100 KB, such as a drain, does not wait.

A block drops a plan change that holds a drain of over 30 days, would end a drain that its signers did not see, or was judged on other drains than the plan now has.
An honest home may have carried it, so that is no offence.

## Details at 0dd39ee7

- For `--force`, the same command is an `apply` of the same change, a `drain` of the same target, dry run or not, or a `draft` with the same folder or flags. The refusal is kept until the command succeeds.
- After several changes since an export, `draft` refuses every edit, since one change may have made it and another rolled it back. The plan does not know the keys that an earlier release removed, which is why `--add` takes a new card only by itself.
- The preview samples every pair among up to 45 switches, and counts a new service with no route as lost. A reader's signature on a sending is good for two minutes.
- `apply` waits after lowering `--latency` because a server that is cut off goes by the longer one until then.
- A drain is refused for a service whose ingress or egress has every link down, because its packets would go on crossing if only that agent were dead. A service whose ingress takes no services does not count.
- The controllers refuse a change that would end a drain which its signers did not see, such as one that began or was extended after the drafting. A drain may last a minute over 30 days, for the controllers' clocks.
