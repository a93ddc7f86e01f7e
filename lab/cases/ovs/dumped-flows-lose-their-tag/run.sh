#!/bin/bash
# The agent of e is dead. Its flows are saved as text and put back, as a script for backups does. Then the neighbour sends packets with pay's last header, but a wrong tag.
# CONTROL=1: the flows are left alone. Right: none of those is delivered, and pay still carries its own.
. "$(dirname "$0")/../lib.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY" "$PAY"; hosts; agents; carried
end KILL agent-e
if ! control; then
	ofctl e/cairn dump-flows --no-stats --no-names > saved && ofctl e/cairn del-flows && ofctl e/cairn add-flows saved || broken "the flows were not put back"
fi
[[ $(dump e/cairn table=4) =~ nsh_spi=(0x[0-9a-f]+),nsh_si=([0-9]+) ]] || broken "e has no rule that delivers"
header=$(printf '894f0fc60101%06x%02x%032x' "${BASH_REMATCH[@]:1}" 0)
send fw:e "070000000000$(token e fw | tr -d :)$header"
[ "$DELIVERED" = 0 ] || bug "$DELIVERED of 20 packets with a wrong tag were delivered"
arrives || bug "the restored flows carry nothing"
right "the rule still demands its tag"
