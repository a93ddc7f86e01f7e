#!/bin/bash
# Promise (docs/using/filters.md#ethernet-lines): "A rule for a port's address also judges the lines at that port, and no frame can match another port's."
# Two customers have a line each, at the filtered ports a and b. The ingress filter passes all, but for one rule: it drops the untagged frames of port b.
# Right: the line at port a carries, and so does the one at b for tagged frames.
# Instead: every line at every filtered port of the switch carries nothing. A rule for a port with `dec_ttl`, `mod_nw_tos` or `strip_vlan`, and no match on IP or a tag, does the same.
# Cause: ScreenedLine.flows in internal/switches/pipeline/lines.go copies the match as the monitor holds it. For vlan_tci=0x0000/0x1fff that names the tag twice,
# and the bridge answers OFPBMC_DUP_FIELD. filterWatch.serve in agent/internal/bridge/filter.go then takes every line's gate away.
# CONTROL=1: the rule drops VLAN 7 instead.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"
customer w a --filtered; customer w b --filtered; customer e c; customer e d
flow w/cairn-ingress priority=0,actions=in_port
agents; change --service bank,e-line,w,e,from_port=a,to_port=c --service shop,e-line,w,e,from_port=b,to_port=d
within 30 reaches h-a h-c && within 30 reaches h-b h-d || broken "a line carries nothing"
vlan=0xffff; ! control || vlan=7
# As in the manual, ovs-ofctl speaks its default version of OpenFlow.
ovs-ofctl add-flow "$(mgmt w/cairn-ingress)" "priority=5,$(from_port w b),dl_vlan=$vlan,actions=drop" || broken "the rule was refused"
sleep 3
within 5 reaches h-a h-c || { ctl service status; bug "a rule on the untagged frames of port b has stopped the line at port a"; }
within 5 reaches h-b h-d "$(tag 100)" || bug "a rule on untagged frames has stopped the tagged ones"
right "both lines carry"
