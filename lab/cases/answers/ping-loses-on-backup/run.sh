#!/bin/bash
# Promise: a probe "takes the same links and backups as a customer's packet", and the command fails only if the service loses them.
# Three of seven controllers are down, and a link of the path is cut: the case that fast reroute is for. The service goes on over its backup.
# Right: `service ping` gets its answers, or refuses to judge.
# Instead: it says "100% lost" and fails, while every packet of the customer arrives.
# Cause: the probe does reach the egress, but Prober.answer in agent/internal/probe/probe.go sends the answer by HopsBack, which the client takes from the last
# certified view. Those hops cross the dead link, and no backup is laid for them, since no service goes that way.
# CONTROL=1: all the controllers are up.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST a,west,core b,west,core $EAST" "w-a:1 a-e:1 w-b:5 b-e:5"
customer w p; customer e r; agents
change --service "red,10.2.0.0/24,w,e,from_port=p,to_port=r,to_mac=$MAC"
within 30 shows ': protected 1,' ctl service status || broken "the service is not protected"
control || { end KILL c1 c2 c3; sleep 2; }
within 20 ctl service ping red || broken "ping fails even with no cut"
at w ip link set dev a down; sleep 2
probe h-p h-r; say "$GOT of the customer's 20 packets arrive"; [ "$GOT" -ge 15 ] || broken "the backup does not carry"
for _ in 1 2 3; do ctl service ping red 2>&1 | tee ping.out; [ "${PIPESTATUS[0]}" != 0 ] || right "ping agrees with the packets"; done
grep -q '100% lost' ping.out || right "ping refuses to judge"
bug "ping says that the service loses everything, while it carries on its backup"
