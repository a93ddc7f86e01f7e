#!/bin/bash
# The link w-e loses its frames from e for 100 ms, just as the agent of e is stopped in order. It is started again 2 s later.
# CONTROL=1: the same loss comes a second earlier. Right: the link stays usable.
. "$(dirname "$0")/../lib.sh"; . "$LIB/circuit.sh"
network "$WEST $EAST" "w-e:10" "" $PAY; hosts; circuit 1700; agents; carried; sleep 2
# The kernel ends the loss, so that its length depends neither on the machine's load nor on how long the agent takes to stop.
at x nft 'table netdev t { set s { type ifname; flags timeout; }; chain c { type filter hook ingress device e priority 0; iifname @s drop; }; }' || broken "no filter"
at x nft 'add element netdev t s { "e" timeout 100ms }' || broken "no loss"
control && sleep 1
end TERM agent-e
sleep 2; usable w e; up=$?; ctl link w e; agent e
[ $up = 0 ] || bug "an orderly restart takes the link down"
right "the link stays usable"
