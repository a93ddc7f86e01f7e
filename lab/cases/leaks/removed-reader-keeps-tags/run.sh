#!/bin/bash
# Promise (docs/design/forwarding.md): no packet misses a waypoint, and a switch cannot "reach a service that it never carried". For a stolen reader's key
# the remedy is "Remove the key". docs/threat-model.md admits this gap under "A captured switch with a reader's help".
# The service pay goes w - fw - e. The switch x has a link to e, and has never carried pay. A reader runs `cairnctl flows e`, and its key is then removed.
# 15 s later x puts frames on its link, with its own token and the tag that the reader was shown.
# Right: none comes to pay's host: the reader was shown no tag, or the tags were renewed, or e takes that leg only from the links that may carry it.
# Instead: 20 of 20 are delivered, and none has passed the firewall.
# Cause: a tag is a hash under a seed that never changes (Identity.hash in internal/state/fabric/terms.go; Editor.keepSegments in internal/state/view/adjacency.go).
# Every reader can read the seed, and internal/query/lookup/entries.go even prints each tag. Compiler.arrive in internal/switches/pipeline/rule.go takes it from any link.
# CONTROL=1: the key is removed before it reads, so x has its token and no tag.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2
network "$WEST $FW x,west,edge $EAST" "w-fw:1 fw-e:1 x-e:1" "$POLICY"; hosts; agents
"$BIN/cairnctl" keygen reader visitor visitor > keygen.log 2>&1 && cp t/trust visitor/ || broken "no key: $(cat keygen.log)"
change --add visitor/visitor.pub --service "$PAY,$ENDS"; carried; [ "$BYPASSED" = 0 ] || broken "pay misses the firewall"
header_works
visitor() { "$BIN/cairnctl" --config visitor/client.toml "$@"; }
within 10 visitor flows e || broken "the reader reads nothing"
control || visitor flows e > seen.txt
change --remove-key visitor; sleep 15
! visitor flows e >> seen.txt 2> /dev/null || broken "the removed key still reads"
carried
SERVICE=1 LEG=1 TAG=0
[[ ! $(cat seen.txt) =~ service=([0-9]+),leg=([0-9]+),tag=(0x[0-9a-f]+) ]] || { SERVICE=${BASH_REMATCH[1]} LEG=${BASH_REMATCH[2]} TAG=${BASH_REMATCH[3]}; echo "the reader was shown ${BASH_REMATCH[0]}"; }
TOKEN=$(token e x); [ -n "$TOKEN" ] || broken "e has no gate for x" # x stamps its own frames with this.
send x:e "$(printf '070000000000%s894f0fc60101%08x%016x%08x%08x' "${TOKEN//:/}" $((SERVICE << 5 | LEG)) 0 $((TAG << 16 & 0xffffffff)) $((TAG >> 16)))"
[ "$DELIVERED" = 0 ] || bug "15 s after the key's removal, what it read takes $DELIVERED of 20 packets from x to pay's host, $BYPASSED of them past the firewall"
right "x cannot enter the service"
