#!/bin/bash
# The link w-e loses one frame in twenty, and the way over m is sound. CONTROL=1: it loses none.
# Right: 20 s later the service loses no packets.
. "$(dirname "$0")/../stream.sh"; . "$(dirname "$0")/../lib.sh"; . "$LIB/circuit.sh"
network "$WEST $EAST m,west,core" "w-m:10 m-e:10 w-e:10" "" $PAY; hosts
circuit 1700
agents; carried; within 30 shows '^e$' way || { ctl trace pay; broken "pay does not take w-e"; }
control || at x nft 'add table netdev t; add chain netdev t c { type filter hook ingress device w priority 0; }; add rule netdev t c numgen inc mod 20 0 drop' || broken "no loss"
sleep 20; stream 2 200 100; counted
[ "$LOST" -lt 5 ] || bug "pay stays on a link that loses its packets"
right "pay loses nothing"
