#!/bin/bash
# The last router of a triangle drops all that it should forward, by nftables. CONTROL=1: it has no such rule.
# Right: trace does not call such packets delivered.
. "$(dirname "$0")/../lib.sh"; needs nft
triangle; control || at e nft 'table inet t { chain c { type filter hook forward priority 0; policy drop; }; }' || broken "no rule"
agents; send h-w h-e 10.3.0.7; trace w 10.3.0.7
[ "$DELIVERED" = "$(control && echo 20 || echo 0)" ] || broken "$DELIVERED packets arrive"
control || [ "$FATES" != delivered ] || bug "every packet is lost, and trace says delivered"
right "trace agrees with the packets"
