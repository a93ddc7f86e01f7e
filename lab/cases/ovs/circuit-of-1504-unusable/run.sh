#!/bin/bash
# The only link w-e is a circuit that passes 1,504 bytes, as much as the first release asked for. CONTROL=1: it passes 1,678.
# Right: the link carries the service.
. "$(dirname "$0")/../lib.sh"; . "$LIB/circuit.sh"
network "$WEST $EAST" "w-e:10" "" $PAY; hosts
circuit "$(control && echo 1678 || echo 1504)"
agents; sleep 15 # The gate stays open until six probes of the raised MTU are lost.
within 5 arrives && right "the link carries the service"
ctl service status | grep 'no room for the header' || broken "nothing arrives, for another reason"
bug "a circuit that carried services in an earlier release carries nothing"
