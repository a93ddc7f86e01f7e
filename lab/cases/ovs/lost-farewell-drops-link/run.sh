#!/bin/bash
# The link w-e loses its frames from e for 30 ms or so, just as the agent of e is stopped in order. It is started again 2 s later.
# CONTROL=1: the same loss comes a second earlier. Right: the link stays usable.
. "$(dirname "$0")/../lib.sh"; . "$LIB/circuit.sh"
network "$WEST $EAST" "w-e:10" "" $PAY; hosts; circuit 1600; agents; carried; sleep 2
lose() { at x nft 'add table netdev t; add chain netdev t c { type filter hook ingress device e priority 0; }; add rule netdev t c drop' || broken "no loss"; }
mend() { at x nft 'delete table netdev t'; }
if control; then lose; sleep 0.03; mend; sleep 1; end TERM agent-e; else lose; end TERM agent-e; mend; fi
sleep 2; usable w e; up=$?; ctl link w e; agent e
[ $up = 0 ] || bug "an orderly restart takes the link down"
right "the link stays usable"
