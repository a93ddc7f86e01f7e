#!/bin/bash
# The only link w-e is a circuit that passes 1,504 bytes, which leaves a full-size packet no room for the header. Later it is widened to 1,678. CONTROL=1: it is that wide at once.
# Right: the narrow link never loses only large packets. It carries none, and the status says why. The wide one carries full-size packets.
. "$(dirname "$0")/../lib.sh"; . "$LIB/circuit.sh"; . "$LIB/stream.sh"
network "$WEST $EAST" "w-e:10" "" $PAY; hosts
circuit "$(control && echo 1678 || echo 1504)"
agents
if ! control; then
	stream 15 100; counted; ctl service status
	[ "$LOST" = "$SENT" ] || bug "a link that has no room for large packets carried small ones"
	ctl service status pay --json | jq -e '.service.reason == "no_room"' > /dev/null || bug "the service carries nothing, and its status does not say that the link lacks room"
	widen 1678
fi
within 20 arrives || bug "a circuit that is wide enough carries nothing"
stream 1 100 1500; counted
[ "$LOST" = 0 ] || bug "a circuit that is wide enough loses full-size packets"
right "the link carries the service once it has room"
