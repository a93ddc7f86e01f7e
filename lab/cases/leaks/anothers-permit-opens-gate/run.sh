#!/bin/bash
# Promise (docs/using/filters.md#ethernet-lines): a frame with a further tag "is dropped if any rule that applies to its line names an Ethernet type", unless that type is passed by name.
# The ingress filter sends each port's frames to a table of its own. Red's drops UDP to port 161, and passes the rest. Blue's passes further tags by name.
# Red's host puts two priority tags, which Linux ignores, before a datagram for that port.
# Right: it is dropped, since no rule that red's frames can meet passes such a frame by name.
# Instead: 20 of 20 arrive.
# Cause: ScreenedLine.flows in internal/switches/pipeline/lines.go counts every flow that names no other port among the line's judges, whether or not its table can be reached.
# So gates opens red's gate for blue's permit.
# CONTROL=1: blue's table passes all, and names no type.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a --filtered; customer e b; customer w c --filtered; customer e d
flow w/cairn-ingress "$(from_port w a),actions=goto_table:1" table=1,priority=9,udp,tp_dst=161,actions=drop table=1,priority=0,actions=in_port \
	"$(from_port w c),actions=goto_table:2" table=2,priority=0,actions=in_port
control || flow w/cairn-ingress table=2,priority=9,dl_type=0x8100,actions=in_port
agents; change --service red,e-line,w,e,from_port=a,to_port=b --service blue,e-line,w,e,from_port=c,to_port=d
within 30 reaches h-a h-b && within 30 reaches h-c h-d || broken "a line carries nothing"
! reaches h-a h-b dport=161 || broken "the filter drops nothing"
probe h-a h-b dport=161 tags=8100000081000000; red=$GOT
probe h-c h-d tags=8100000a81000014; echo "$GOT of 20 of blue's frames with two tags arrive"
[ "$red" = 0 ] || bug "a permit in blue's table lets $red of 20 of red's barred packets pass, behind tags"
right "red's barred packets were dropped"
