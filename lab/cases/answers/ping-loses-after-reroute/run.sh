#!/bin/bash
# Promise: a probe takes "the same links and backups as a customer's packet", and "the egress answers by the reverse of the path".
# Planned work, with every controller and agent well. The operator keeps a ping running, drains a link, waits until the service has left it,
# and then pulls that link. The customer loses nothing.
# Right: ping loses nothing either.
# Instead: every probe after the link is pulled counts as lost, for as long as that ping runs. A new ping loses none.
# Cause: Client.Ping in client/ping.go reads the path once, and puts its reverse (HopsBack) in every order. The probes follow the
# service's new rules, and their answers still take the old link.
# CONTROL=1: the ping starts after the drain.
# needs: cores=2 seconds=60
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST a,west,core b,west,core $EAST" "w-a:1 a-e:1 w-b:5 b-e:5"
customer w p; customer e r; agents
change --service "red,10.2.0.0/24,w,e,from_port=p,to_port=r,to_mac=$MAC"; carrying 1
within 20 shows 'path: w a e' ctl service status red && within 20 ctl service ping red || broken "the service is not on its first path"
ping_it() { ctl service ping red -n 40 > ping.out 2>&1 & PID[ping]=$!; sleep 1; }
control || ping_it
ctl drain a e --key t/operators/oncall.key --wait > drain.log 2>&1 || broken "$(cat drain.log)"
within 10 shows 'path: w b e' ctl service status red || broken "the service has not moved"
! control || ping_it
at a ip link set dev e down; say "the drained link is pulled"
alive ping || unjudged "the ping had ended before that"
sleep 1; probe h-p h-r; say "$GOT of the customer's 20 packets arrive"; [ "$GOT" = 20 ] || broken "the service does not carry"
echo "a new ping: $(ctl service ping red | head -1)"
wait "${PID[ping]}"; unset 'PID[ping]'; echo "the running ping: $(head -1 ping.out)"
read -r sent _ received _ < ping.out; [ "$sent" = 40 ] || broken "$(cat ping.out)"
[ "$received" -ge 38 ] || bug "ping lost $((sent - received)) of $sent probes of a service that lost nothing"
right "ping agrees with the packets"
