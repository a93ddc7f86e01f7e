#!/bin/bash
# Promise (docs/using/services.md#ping, client.Client.Ping): "No controller can make up a result, or hide a loss."
# One controller of seven lies. An operator runs `service ping -n 60`, which takes 12 s or more. After 4 s the service's only link is cut.
# Right: ping counts the probes after the cut as lost.
# Instead: "60 sent, 60 received, 0% lost", though no packet has passed for the last two thirds of the ping.
# Cause: Client.Ping in client/ping.go draws one random nonce, and then counts up. So from the first order a controller knows all the
# later ones. It has the switch send them early (it gets 20 a second, and the reader sends 5), and keeps the signed results. Nothing in a result
# says when it was made, and Client.pingOnce takes the first that comes: the liar's at once, before the honest controllers' "lost" after 1 s.
# On a lossy circuit it could likewise try each later order again, once the switch has forgotten it (ping.Memory), until one is answered.
# CONTROL=1: the same controller does not lie.
# needs: cores=2 seconds=70
[ -n "$INSIDE" ] || export CHECKOUT=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}") HERE=$(dirname "$(realpath "$0")")
. "$CHECKOUT/lab/cases/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
# The liar uses internal packages, so it is built as if it lay in the checkout, which stays unchanged.
printf '{"Replace": {"%s": "%s"}}' "$CHECKOUT/lab/cases/pingliar/liar.go" "$HERE/liar.go" > overlay.json
go build -C "$CHECKOUT" -overlay "$W/overlay.json" -o "$W/liar" lab/cases/pingliar/liar.go || broken "cannot build the liar"
network "$WEST $EAST" "w-e:1"
customer w p; customer e r; agents
change --service "red,10.2.0.0/24,w,e,from_port=p,to_port=r,to_mac=$MAC"; carrying 1
# The liar must be one of the three controllers that the first switch reports to.
homed() { ctl service ping red -n 1 && grep -q 'reports here' liar.log; }
for c in c1 c2 c3 c4 c5 c6 c7 none; do
	[ $c != none ] || broken "the switch reports to no controller"
	end TERM $c; ./liar t/$c/cairn.toml > liar.log 2>&1 & PID[$c]=$!
	within 30 shows '2 more may fail' ctl status || broken "the cluster is not well"
	! within 4 homed || break
	end KILL $c; controllers $c; within 30 shows '2 more may fail' ctl status || broken "the cluster is not well"
done
say "$c is the liar"
control || touch lie
ctl service ping red -n 60 > ping.out 2>&1 & PID[ping]=$!
sleep 4; control || within 3 grep -q 'results are kept' liar.log || unjudged "the liar was too slow"
at w ip link set dev e down; say "the link is cut"
sleep 0.5; probe h-p h-r; say "$GOT of the customer's 20 packets arrive"; [ "$GOT" = 0 ] || broken "the service still carries"
alive ping || unjudged "the ping had ended before the cut"
wait "${PID[ping]}"; status=$?; unset 'PID[ping]'; say "ping ends with status $status"; cat ping.out
grep -q '^60 sent' ping.out || broken "ping gave no count"
! grep -q '^60 sent, 60 received' ping.out || bug "one lying controller hid every loss"
right "ping shows the loss"
