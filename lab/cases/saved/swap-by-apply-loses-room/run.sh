#!/bin/bash
# Promise (docs/using/bandwidth.md): "A service keeps its place in the order, and the rate that it was granted, when it is rewritten".
# Two customers of 45M work on a link of 100M, and a later order of 40M waits for room. Their VLANs were mixed up, so the application
# swaps the two in its file, and runs `service apply`, without --prune. That prints "~ one", "~ two" and "removed 0".
# Right: both keep their room and the order goes on waiting, or else the file is refused.
# Instead: the later order takes the room of one, which is down for good, as no_capacity.
# Cause: ordering.visit (internal/cli/provision/order.go) breaks a cycle by removing a service and putting it again. The removal ends
# its right to room (transaction.keepRight in internal/state/view), even within one write, so it comes back as the newest.
# CONTROL=1: both move to unused VLANs.
export CHECKOUT=${CHECKOUT:-$(realpath "$2")}
. "$CHECKOUT/lab/cases/use/lib.sh"
network "w,west,edge e,west,edge" "w-e:1"; customer w host h-w; customer e host h-e; agents
change --capacity w,e,100M; application shop anywhere
orders() { printf '%s\n' name,type,from,from_port,from_vlan,to,to_port,to_vlan,bandwidth "$@" | as shop apply -; }
line() { echo "$1,e-line,w,host,$2,e,host,$3,$4"; }
arrives() { shows "^h-e 10 vlan=$2 " frames h-w 10.2.0.2 vlan=$1 h-e; }
waits() { shows no_capacity ctl service status shop/$1 --json; }
orders $(line one 101 101 45M) $(line two 102 102 45M) || broken "the orders were refused"
within 20 arrives 101 101 && within 20 arrives 102 102 || broken "the lines carry nothing"
orders $(line one 101 101 45M) $(line two 102 102 45M) $(line later 103 103 40M) || broken "the later order was refused"
within 20 waits later || broken "the later order does not wait"
ONE=102 TWO=101; ! control || ONE=202 TWO=201
orders $(line one 101 $ONE 45M) $(line two 102 $TWO 45M) $(line later 103 103 40M) || right "the file is refused"
within 12 arrives 101 $ONE && within 12 arrives 102 $TWO && right "both customers keep their room"
ctl service list shop
waits one || waits two || broken "a line is down for another reason"
bug "a swap of two VLANs has cost a working customer its room, which a later order has taken"
