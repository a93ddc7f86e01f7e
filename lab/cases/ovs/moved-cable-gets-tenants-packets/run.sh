#!/bin/bash
# The tenant's service red crosses the only link from w to e. The cable's far end is pulled out of e, and put into a stranger's machine.
# All agents and controllers are well, and the view has the link down. CONTROL=1: the link is drained first.
# Right: red's packets leave by red's own port, or not at all. None comes to the stranger.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
if control; then ctl drain w e --force --reason moving --key t/operators/oncall.key || broken "no drain"; sleep 1; fi
space stranger; recable e w stranger eth0
within 10 not usable w e || broken "the link stayed up"
sleep 15; ctl link w e; ctl service status; gates w
probe h-w stranger; echo "$GOT of red's 20 packets came to the stranger, 15 s after the link was reported down"
[ "$GOT" = 0 ] || bug "w goes on sending red's packets, payload and all, to a machine that has proved nothing"
right "the stranger got none of red's packets"
