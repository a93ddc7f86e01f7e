# What the switch-over must still wire

The driver for Cairn's own bridge is `agent/internal/bridge`, with `layout`, `reconcile`, `move` and `wire` beside it. No program runs it yet.
Its trial has four real switches and controllers. It starts on the old pipeline and moves each switch while the hosts send. The new deriver runs in the test, on the certified view,
and hands its decisions straight to the drivers. So no sealed decision has yet reached this driver. The agent's part of that is tested with a stand-in for the driver.

## To wire

1. Have `ovs.Run` call `bridge.Run` unless it only reports. Give it a file under `/run`, in a folder that the unit keeps across restarts.
2. Commands for `layout.Switch`'s `Adopt`, `Release` and `FilterHandover`. The settings for an appliance become adoptions.
3. A command for `move.Prepare` and `Apply`. It must read the switch's links and services, the applications' too, from the view, and make sure that the old agent has stopped.
4. On the kernel's datapath, have the unit make the two veth pairs of `layout.FilterCables` before the agent starts. Without them both filters count as lost.
5. Report the filters' flows. A flow in the view has no word for its bridge, and `trace` and `audit` must cross `to-cairn` and the twins. The operator's flows are reported already, but not what their bridge hides: its fail mode, in-band control, mirrors and misses.
6. Foreign flows in Cairn's bridge are undone and logged. They have no metric and no condition. A bridge that lacks OpenFlow 1.4 is waited for, with a warning, and not refused.
7. Delete the old driver, and with it `wire`'s two MTUs for labels and `Tight`, and `describe.HighBits`. `move` needs `rule.FilterTable`, `PassTable` and `IngressPriority`. It leaves the old agent's keys in the database.
8. Say in the manual what a move does. A tenant's port shares nothing with the operator until `Shared` names its VLANs. A service that starts at no port gets a drop in the operator's bridge, whose action the operator changes to `output:to-cairn`. Both filters drop all until they are written anew.

## To measure

- The loss in a failover, with this driver's `dpctl/del-flows` and later purge. Its trials show only that packets turn.
- Purges beside BFD at 10 ms, under traffic on 3.5.0. See [the reconciler](driver-reconciler.md#when-a-rule-is-reported).
- How long a bundle of thousands of rules holds up link frames. The agent asks its neighbours for 5 µs a flow, which was measured for the old flows.
- The trial of four switches on the kernel's datapath. Only the tests of one switch have run there, under emulation: adoption, release, a move, and the ingress filter with fragments.
- Planted faults were tried by hand, one at a time. The seeded trial of 1,000 rounds with real agents is not built.

The bridges' way with fragments is set again each second, since no event tells of a change. That is the one thing that is polled.
