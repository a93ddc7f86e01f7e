#!/bin/bash
# The agents may read nftables, and e has 100,000 more routes. Once its agent has settled, a forward chain there drops everything.
# CONTROL=1: an address is then added to e, which is an event that the agent hears. Right: 20 s later trace does not call the packets delivered.
. "$(dirname "$0")/../lib.sh"; needs nft
triangle
awk 'BEGIN { for (i = 0; i < 100000; i++) printf "route add blackhole %d.%d.%d.0/24\n", 20 + i / 65536, i / 256 % 256, i % 256 }' | at e ip -batch - || broken "no routes"
agents; delivered() { trace w 10.3.0.7 && [ "$FATES" = delivered ]; }
within 120 eval '(delivered)' || broken "the view is not whole"; sleep 20; delivered || broken "the view is not whole"
! grep -q 'nftables cannot be read' agent-e.log || broken "the agent may not read nftables"
at e nft 'table inet t { chain c { type filter hook forward priority 0; policy drop; }; }' || broken "no rule"; since=$SECONDS
control && on e "address add 198.51.100.1/32 dev lo"
send h-w h-e 10.3.0.7; [ "$DELIVERED" = 0 ] || broken "packets arrive"
sleep 20; delivered || right "trace doubts the packets"
within 60 eval '! (delivered)'; trace w 10.3.0.7
bug "every packet is lost, and 20 s later trace says delivered; after $((SECONDS - since)) s it says: $FATES"
