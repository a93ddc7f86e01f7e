#!/bin/bash
# The agents of w and fw are killed, and their bridges go on forwarding. Then one command each turns on the ingress filter of a tenant's port, that of the
# hand-over, and an appliance at the firewall. All three drop everything. CONTROL=1: the agents stay.
# Right: once a command has succeeded, no packet goes round what it turned on.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; own_host w 10.1.0.2; host e 10.2.0.2; customer w one; customer w two; agents
for port in one two; do change --service "$port,10.2.0.0/24,w,e,from_port=$port,to_port=host,to_mac=$MAC"; done
change --service "pay,10.2.0.0/24,w,e,to_port=host,to_mac=$MAC"
for from in one two w; do within 20 reaches h-$from h-e || broken "a service carries nothing"; done
# still FROM WHAT
still() { sleep 1; ! reaches "h-$1" h-e || skipped+=" $2;"; }
control || end KILL agent-w
admin w port adopt one --role tenant --filtered && still one "the port's filter"
admin w hand-over --filtered=true && still w "the hand-over's filter"
reaches h-two h-e || broken "the port with no filter has stopped too"
control || end KILL agent-fw
reaches h-two h-e || broken "the service stopped with the agents"
space wall; veth fw wall wall eth0; light wall eth0; light fw wall
admin fw port adopt wall --role appliance && still two "the appliance"
[ -z "$skipped" ] || bug "the commands succeeded, and packets went round:$skipped"
right "no packet went round a filter that was turned on"
