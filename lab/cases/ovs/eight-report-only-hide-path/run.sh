#!/bin/bash
# The leaves w and e are joined by nine spines at one cost. Eight are still with their old controller, so their agents only report. The ninth, s9, carries services.
# CONTROL=1: there are seven of the old ones.
# Right: the service pay is laid through s9.
. "$(dirname "$0")/../lib.sh"
old=$(seq -f s%g "$(control && echo 7 || echo 8)")
for spine in $old s9; do spines+=" $spine,west,core" wires+=" w-$spine:1 $spine-e:1"; done
UNADOPTED=$(echo $old)
network "$WEST $EAST $spines" "$wires"; hosts
for spine in $old; do agent "$spine" --report-only; done; agents
opened() { shows ': s9$' gates w && shows ': s9$' gates e && shows ': e w$' gates s9; }
within 20 opened || broken "the gates did not open"
change --service "$PAY,from_port=host,to_port=host,to_mac=$MAC"; grep -i pay change.log | sort -u
within 30 arrives; send h-w; ctl service status
opened || broken "a gate has shut"
[ "$DELIVERED" -gt 0 ] || bug "pay is down, though w, s9 and e carry services, and their links and gates are in order"
right "pay carries its packets"
