#!/bin/bash
# Promise: `put --wait` waits "until every service is in force, or fail and say why one is not". docs/using/applications.md admits this case.
# An application puts a service to a port that is not adopted at its last switch, as after a slip in its name.
# Right: the command fails.
# Instead: it prints "in force by version N" and exits with 0, while the service is down and delivers nothing.
# Cause: notInForce (client/inforce.go) looks only at InForce, which Fabric.Course (internal/state/fabric/status.go) sets from the rules alone.
# CONTROL=1: the port is adopted.
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"
customer w p; if control; then customer e r; else guest e r; fi; agents
"$BIN/cairnctl" keygen application shop shop > /dev/null || broken "no key"; change --add shop/shop.pub --grant shop,anywhere
printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac red,10.2.0.0/24,w,p,e,r,$MAC > orders.csv
ctl service put orders.csv --key shop/application.key --wait --timeout 10s > put.out 2>&1; status=$?; cat put.out; say "exit status $status"
grep -q saved put.out || broken "nothing was saved"
sleep 1; ctl service list shop | tail -1; probe h-p h-r; say "$GOT of 20 packets arrive"
[ $status != 0 ] || [ "$GOT" -gt 0 ] || bug "--wait succeeds for a service that is down"
right "the command agrees with the packets"
