#!/bin/bash
# needs: cores=2 seconds=90
# Promise (using/bandwidth.md, operating/upgrade.md): a service that has overbooked a link, and fits nowhere, stops 30 s after it came. Repairs go on throughout an upgrade.
# Four controllers have been upgraded and three not yet. Two services of 60M each have a way of 100M. One way is cut, so both share the other.
# Right: the one that came last stops after 30 s, as it does with either release alone.
# Instead: the link stays at 120% for as long as each release has three controllers, and the ingress rewrites and reports that rule about three times a second.
# Cause: the new controllers mark the rule as overbooking (book.police in internal/controller/paths/demand.go), and the old ones clear that. Each group has f+1 signatures.
# Under rules 4 work.arrival (shed.go) goes by the rule's date, as the old release does, so for both the service has always just come.
# CONTROL=1: all seven are upgraded.
# RELEASED=FOLDER has the programs of 17bc9f12. Otherwise they are built from the checkout's history.
RELEASE=17bc9f12; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../../use/lib.sh"
PRESENT=$BIN BIN=$RELEASED
square
change --capacity w,a,100M --capacity w,b,100M --service pay,10.2.0.0/24,w,e,$ENDS,bandwidth=60M --service web,10.3.0.0/24,w,e,$ENDS,bandwidth=60M
within 30 reaches 10.2.0.2 && within 30 reaches 10.3.0.2 || broken "the services do not carry"

BIN=$PRESENT; upgraded="c1 c2 c3 c4"; ! control || upgraded+=" c5 c6 c7"
for c in $upgraded; do end TERM $c; controllers $c; sleep 0.5; within 30 shows '2 more may fail' ctl status || broken "the cluster is not well"; done
reports() { ctl switch w | sed -nE 's/.*seq ([0-9]+).*/\1/p'; }
say "the link from w to a is cut"; before=$(reports); at w ip link set dev a down
within 20 shows OVERBOOKED ctl links || broken "nothing is overbooked"
within 55 not shows OVERBOOKED ctl links; ctl links | tail -n 2; say "w has sent $(($(reports) - before)) reports"
! shows OVERBOOKED ctl links || bug "55 s after the cut the link is still overbooked, and w has sent $(($(reports) - before)) reports"
right "the overbooking was undone"
