#!/bin/bash
# Promise: a probe "takes the same links and backups as a customer's packet", and "the egress answers by the reverse of the path".
# w and e have two links. The first is a leased circuit that passes only 1,500 bytes, so the agents keep services off it. The service takes the second. Nothing has failed.
# Right: `service ping` gets its answers.
# Instead: it says "100% lost" and fails, every time, while every packet of the customer arrives.
# Cause: Probe in internal/query/lookup/ping.go makes the answer's hops of the first link between two switches that is up, whichever the service takes, and even if its gates are shut.
# CONTROL=1: the circuit passes 1,700 bytes.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"; . "$LIB/circuit.sh"
network "$WEST $EAST" "w-e:10"
if control; then circuit 1700; else circuit 1500; fi
veth w x2 e x2; adopt w x2 link; adopt e x2 link
customer w p; customer e r; agents
change --wire w,x2,e,x2,5 --service "red,10.2.0.0/24,w,e,from_port=p,to_port=r,to_mac=$MAC"; carrying 1
within 20 reaches h-p h-r || broken "the service carries nothing"; sleep 6
probe h-p h-r; say "$GOT of the customer's 20 packets arrive"; [ "$GOT" -ge 15 ] || broken "the service does not carry"
ctl service status red | sed 1d
for _ in 1 2 3; do ctl service ping red 2>&1 | tee ping.out; [ "${PIPESTATUS[0]}" != 0 ] || right "ping agrees with the packets"; done
grep -q '100% lost' ping.out || broken "ping was refused"
bug "ping says that a sound service loses everything"
