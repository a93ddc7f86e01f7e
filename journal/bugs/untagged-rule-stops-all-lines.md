# untagged-rule-stops-all-lines

**Found by** a model, as a tester who wrote none of the code. It came with the [copies of a port's rules](../lines-at-filters.md), and 17bc9f12 does not have it.

**How it showed.** One rule of the ingress filter, `dl_src=PORT,dl_vlan=0xffff,actions=drop`, stopped the Ethernet lines at every filtered port of the switch. The status said that a filter was lost. So did `vlan_tci=0`, and `dec_ttl`, `mod_nw_tos` or `strip_vlan` in a port's rule with no match on IP or a tag. `ovs-ofctl add-flow` takes them all.

**Cause.** The copy has the match as the monitor holds it, and the bridge answers `OFPBMC_DUP_FIELD`: for "no tag", it seems to name both `vlan_vid` and `vlan_tci`. Those actions get `OFPBAC_MATCH_INCONSISTENT`, since OpenFlow 1.4 is stricter than the 1.0 that `ovs-ofctl` speaks by default. After any refusal `filterWatch.serve` removes every line's gate.

**Fix.** A flow is written with its tag named once. After a refusal each line's flows are written by themselves, so only the lines whose copies are refused are shut, and only their ports are reported. A rule that only OpenFlow 1.0 allows still shuts its own port's lines, until it is given the match that its action needs.

**Test.** The case `traffic/untagged-rule-stops-all-lines`. `TestARuleForUntaggedFramesIsCopiedAndCountsALinesDrops` and `TestARuleThatCannotBeCopiedShutsOnlyItsOwnPortsLines` in agent/internal/bridge.

**Cost.** None.
