#!/bin/bash
# From one port of w, the service wide takes 10.0.0.0/8 to v, under no policy. v is drained, so w drops those packets, and Cairn's tables at w are full. The service pay is added for
# 10.2.0.0/24, through the firewall to e. Then the drain ends. Since wide may have lost its room by then, pay is later added again while wide carries.
# CONTROL=1: they have room.
# Right: a wider prefix never takes a narrower one's packets, so pay's packets come to e or nowhere.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST v,west,edge $FW $EAST" "w-v:1 w-fw:1 fw-e:1" "$POLICY"; hosts; customer v other; agents
change --service "wide,10.0.0.0/8,w,v,from_port=host,to_port=other,to_mac=$MAC"; carrying 1
ctl drain w v --force --key t/operators/oncall.key > drain.log 2>&1 || broken "$(cat drain.log)"
within 10 not reaches h-w h-other || broken "the drain stopped nothing"
control || fill w
change --service "$PAY,from_port=host,to_port=host,to_mac=$MAC"; sleep 3
ctl undrain w v --key t/operators/oncall.key > drain.log 2>&1 || broken "$(cat drain.log)"
sleep 8; probe h-w h-other,h-e; echo "of pay's 20 packets, ${GOT[0]} left by wide's port and ${GOT[1]} by its own"; ctl service status; audit
[ "$GOT" = 0 ] || bug "$GOT of pay's packets left by another service's port, and met no firewall"
unfill w; carried; within 20 reaches h-w h-other dst=10.3.0.2 || broken "wide carries nothing"
change --remove-service pay; within 20 reaches h-w h-other || broken "wide does not get the prefix back"
control || fill w
change --service "$PAY,$ENDS"; sleep 3
! reaches h-w h-other || bug "a wider prefix that carries keeps $GOT of pay's packets, which meet no firewall"
right "none left by another port"
