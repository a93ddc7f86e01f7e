#!/bin/bash
# The planned link w-e crosses a LAN with room for 1,700 bytes, and carries a service. The switches m and n then adopt ports on that LAN, with no link
# in the plan. CONTROL=1: those ports are not adopted. Right: the link is not called narrow, and the service loses under 1% of its packets.
. "$(dirname "$0")/../stream.sh"; . "$(dirname "$0")/../lib.sh"; . "$LIB/circuit.sh"
network "$WEST $EAST m,west,edge n,west,edge" "w-e:1 m-n:1" "" $PAY; hosts; circuit 1700; agents; carried
for s in m n; do
	veth x $s $s lan; light x $s; at x ip link set dev $s mtu 1696 master line
	if control; then light $s lan; else adopt $s lan link; fi
done
sleep 5; stream 15 200 100; counted 2> /dev/null; ctl links; ctl service status
alarms=$(cat agent-[we].log | grep -c "too narrow")
[ $alarms = 0 ] && [ $((LOST * 100)) -lt $SENT ] || bug "a wide link is called narrow $alarms times, and loses $LOST of $SENT packets"
right "the service keeps its packets"
