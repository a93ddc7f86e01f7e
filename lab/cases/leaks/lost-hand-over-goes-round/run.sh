#!/bin/bash
# Promise (docs/using/services.md#status): a service is "down" if "its packets do not arrive", and in "breach" if they are delivered by a path that the plan forbids.
# docs/reference/limits.md admits that a default route takes the packets, and that status does not judge the operator's flows.
# The service pay starts at w's hand-over, and goes through the firewall. The operator's bridge has a default route, over the twin of a direct link to e.
# ovs-vswitchd of w restarts. The routing controller puts back the default route, and nobody the flow to the hand-over. All of Cairn runs, and has every flow of br0 in its view.
# Right: pay's packets pass the firewall or are dropped. Or at least its status does not call it sound, so that an alert fires.
# Instead: 20 of 20 go round the firewall for good, and the status says "protected", by the path w fw e. Only audit tells of it.
# Cause: the agent writes nothing in the operator's bridge for a service with no first port (only Leftovers.Remove in agent/internal/move does, once), and
# internal/query/census judges only Cairn's own entries.
# CONTROL=1: the flow to the hand-over is put back too.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
TWINS=1 network "$WEST $FW $EAST" "w-fw:1 fw-e:1 w-e:1" "$POLICY" "$PAY"; hosts; agents
flow w priority=1,ip,actions=output:e-twin; flow e "priority=1,ip,nw_dst=10.2.0.0/24,actions=output:host"
carried; [ "$BYPASSED" = 0 ] || broken "the service misses the firewall"
end TERM vswitchd-w; vswitchd w
flow w priority=1,ip,actions=output:e-twin; ! control || deliver w
agents; reported w; sleep 10; send h-w; ctl service status pay; audit
[ "$BYPASSED" = 0 ] && right "no packet went round the firewall"
ctl service status --json > status.json || broken "no status"
jq -e '.carrying == 1' status.json > /dev/null || right "the status does not count the service as carrying"
bug "$BYPASSED of 20 packets went round the firewall, and the status counts the service as carrying"
