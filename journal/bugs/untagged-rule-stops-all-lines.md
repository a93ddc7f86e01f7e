# untagged-rule-stops-all-lines

**Found by** a model, as a tester who wrote none of the code. It came with the [copies of a port's rules](../lines-at-filters.md), and 17bc9f12 does not have it.

**How it showed.** One rule of the ingress filter, `dl_src=PORT,dl_vlan=0xffff,actions=drop`, stopped the Ethernet lines at every filtered port of the switch. The status said that a filter was lost. So did `vlan_tci=0`, and `dec_ttl`, `mod_nw_tos` or `strip_vlan` in a port's rule with no match on IP or a tag. `ovs-ofctl add-flow` takes them all.

**Cause.** The copy has the match as the monitor holds it, and the bridge answers `OFPBMC_DUP_FIELD`: for "no tag", it seems to name both `vlan_vid` and `vlan_tci`. Those actions get `OFPBAC_MATCH_INCONSISTENT`, since OpenFlow 1.4 is stricter than the 1.0 that `ovs-ofctl` speaks by default. After any refusal `filterWatch.serve` removes every line's gate.

**Open.** I would name the tag once in a copy, and shut only the lines whose copies were refused.

**Test.** The case `traffic/untagged-rule-stops-all-lines`.
