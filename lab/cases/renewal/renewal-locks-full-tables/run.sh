#!/bin/bash
# needs: seconds=80
# Promise (docs/reference/paths.md): a path with no route "stays if links are down, and works as soon as they return". In a full table the agent
# "still replaces and removes rules" (docs/reference/bridges.md).
# The service red goes w - fw - e, and eight others x - fw - e. All their rules fit, and fw and e have room for no more. A reader's key is removed.
# The link w-fw is then cut for 15 s, and mended.
# Right: red carries again.
# Instead: red stays down, for want of room for its rule.
# Cause: work.expire (internal/controller/paths/renewal.go) removes red's rules. Each switch gives the room to one of the new chains that wait there,
# and not to the same one. So no chain becomes whole, and no old one is retired.
# CONTROL=1: the change adds a key, and removes none.
. "$(dirname "$0")/../lib.sh"
network "$WEST x,west,edge $FW $EAST" "w-fw:1 x-fw:1 fw-e:1" "$POLICY"; hosts; customer x p; customer e q; agents; visitor
change --service "red,10.2.0.0/24,w,e,$ENDS" $(for i in {1..8}; do echo --service "s$i,10.$i.1.0/24,x,e,from_port=p,to_port=q,to_mac=$MAC"; done)
carrying 9; carried; limit fw/cairn 4; limit e/cairn 4
renew; sleep 5; carried
at w ip link set dev fw down; sleep 15; at w ip link set dev fw up; within 30 usable w fw || broken "the link did not return"
within 30 arrives || { ctl service status; bug "30 s after its link's return, red is still down, though all rules fitted before a reader's key was removed"; }
right "red carries again"
