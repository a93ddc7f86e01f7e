#!/bin/bash
# The last router of a triangle drops all that it should forward, by nftables, and no agent has CAP_NET_ADMIN. CONTROL=1: it has no such rule, and the agents may read.
# Right: trace does not call such packets delivered, and audit exits with 3 and says what is unread. In the control both are sound.
. "$(dirname "$0")/../lib.sh"; needs nft
triangle; control || at e nft 'table inet t { chain c { type filter hook forward priority 0; policy drop; }; }' || broken "no rule"
control || CAPABILITIES=+net_raw
agents; send h-w h-e 10.3.0.7; trace w 10.3.0.7; audit
[ "$DELIVERED" = "$(control && echo 20 || echo 0)" ] || broken "$DELIVERED packets arrive"
if control; then [ "$FATES $AUDIT" = "delivered 0" ] || bug "a sound network is doubted"; right "trace agrees with the packets"; fi
[ "$FATES" != delivered ] || bug "every packet is lost, and trace says delivered"
[ "$AUDIT" = 3 ] && grep -q 'cannot read .*nftables.*: e fw w$' audit.log || bug "audit does not say what it cannot see"
right "trace and audit say what they cannot see"
