# Fragments pass a NAT untranslated

**Found by** a model tester of the fixes, at 0effc1ae, which caused it. The case is in `ovs`, and uses `ask.py` of `fragmented-request-gets-no-reply`.

**How it showed.** A policy sends a service by a `nat`, whose filter is `ct(commit,zone=reg15[0..15],nat(src=192.0.2.1)),goto_table:251`: the manual's form, with `nat` added.
All 10 datagrams of 2,900 bytes reached the far host's socket from the private address 10.1.0.2. It showed in 2 of 2 runs. In 2 of 2 controls with 1,000 bytes all were translated.
So were the large ones with the commit before, and with 13b75d06, once each.

**Promise.** A waypoint's filter is applied to every packet of the service, and an upgrade keeps a working filter working. `journal/fragments.md` admits that addresses are not translated.
The manual and the changelog say only that `ct` calls fragments invalid, and how to pass them, so a reader expects them to be dropped.

**Class.** packet.

**Cause.** `stopHoldingFragments` (agent/ovs/fragments.go) turns reassembly off. `ct` then leaves a fragment as it is, and the actions after it go on. So every `ct(commit,...),goto_table:251` now fails open for fragments.

**Fix.** On the userspace datapath, a filter that has a flow with `nat` is given no fragments. No flow can tell afterwards what `ct` made of a packet, so the agent goes by the filter's flows, and errs towards dropping.

**Cost.** Such a filter loses all fragments, those that it would not translate too. A first flow with `nat` that is added while no agent runs, or one inside a group or `clone`, still passes them.

**Test.** `TestAFilterThatTranslatesAddressesGetsNoFragment` in agent/ovs, and `lab/cases/ovs/fragments-skip-nat`.
