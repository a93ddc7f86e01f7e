#!/bin/bash
# Promise (docs/reference/bridges.md): "An adopted port is Cairn's alone". If it is deleted, "its services stop until it is adopted again".
# The tenant red has a service through the firewall. The operator's bridge at w has a default route, over the twin of a direct link to e. Red's port is plugged again as
# it was before its adoption, by `ovs-vsctl del-port` and `add-port br0`, as an old script or a hypervisor does. The agent runs, and the port is still in its record.
# Right: 5 s later red's packets pass the firewall or are dropped.
# Instead: 20 of 20 take the default route, and come to a host in red's prefix at e without passing the firewall. The status does say "down", and audit names the bypass.
# Cause: the agent only notes that the recorded port is gone (survey.layout in agent/internal/layout/survey.go). It neither takes back nor shuts a port of that name in the operator's
# bridge.
# CONTROL=1: the port stays.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
TWINS=1 network "$WEST $FW $EAST" "w-fw:1 fw-e:1 w-e:1" "$POLICY"; host w 10.1.0.2; own_host e 10.2.0.2; agents
flow w priority=1,ip,actions=output:e-twin; flow e "priority=1,ip,nw_dst=10.2.0.0/24,actions=output:host"
change --service "$PAY,from_port=host"; carried; [ "$BYPASSED" = 0 ] || broken "the service misses the firewall"
control || vsctl w del-port cairn host -- add-port br0 host
sleep 5; send h-w; ctl service status pay; audit
[ "$BYPASSED" = 0 ] || bug "$BYPASSED of 20 packets of the tenant went round the firewall"
right "no packet went round the firewall"
