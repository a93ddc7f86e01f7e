#!/bin/bash
# In a ring of three, pay and its way back cross w-e, whose backups lead by m. The idle link m-e loses its carrier. CONTROL=1: it fails and keeps its carrier.
# Right: audit calls the backup "not ready", which is no fault, and not "broken".
. "$(dirname "$0")/../lib.sh"
network "$WEST m,west,core $EAST" "w-e:1 w-m:1 m-e:1"; hosts; agents
change --service "$PAY,from_port=host,to_port=host,to_mac=$MAC" --service "back,10.1.0.0/24,e,w,from_port=host,to_port=host,to_mac=$MAC"; carried
direct() { shows 'protected 2,' ctl service status && [ "$(ctl trace pay --json | jq -c '.ways[0].path')" = '["w","e"]' ]; }
within 40 direct && within 20 ctl audit || broken "pay is not protected"
if control; then ofctl m/cairn mod-port e no-forward; ofctl e/cairn mod-port m no-forward; else at m ip link set dev e down; fi
within 10 not usable m e || broken "the link is still up"
sleep 8; arrives || broken "pay has stopped"; audit
jq -e '[.findings[] | select(.fault == "broken protection")] == []' audit.json > /dev/null || bug "a backup that only meets a link that is down is called broken, and audit exits with $AUDIT"
right "the backup is only not ready"
