#!/bin/bash
# Promise (docs/using/services.md#status): a service is "down" if "its packets do not arrive", and "unprotected" only if "it carries traffic".
# The service pay goes by w - fw - e. The agents of w and fw are killed, and the link between them is then cut.
# Right: 30 s later the status does not count the service as carrying. It may call it down, or unknown.
# Instead: no packet arrives, and it counts as carrying until both switches have been silent for 90 s, so CairnServicesDown is that much later.
# Cause: a link between two dead agents has no witness, and internal/query/census takes it as it last was until both ends are absent. It already knows that fw has no agent.
# CONTROL=1: only the agent of fw is killed.
# needs: seconds=60
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; agents; change --service "$PAY,$ENDS"; carried
if control; then end KILL agent-fw; else kill -9 "${PID[agent-w]}" "${PID[agent-fw]}"; end KILL agent-w agent-fw; fi
sleep 2; at w ip link set dev fw down; sleep 30
send h-w; [ "$DELIVERED" = 0 ] || broken "the link was not cut"
ctl service status pay; ctl service status --json > status.json || broken "no status"
jq -e '.carrying == 0' status.json > /dev/null || bug "30 s after the cut no packet arrives, and the status counts the service as carrying"
right "the status does not count the service as carrying"
