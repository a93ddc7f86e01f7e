#!/bin/bash
# Promise (docs/reference/bridges.md#failures): if a link's "circuit is switched elsewhere", "the link is reported down after four missed keep-alives".
# A service is "down" if "its packets do not arrive".
# The only link w - e goes through a carrier's circuit. The agent of w is stopped, as for a restart, and the circuit then fails, while both ports keep their light.
# The agent of e runs, and its BFD goes down at once.
# Right: 4 s later the status does not count the service as carrying.
# Instead: it does so, and the link is usable in the view, until the 10 s that the stopped agent asked for are over.
# Cause: the hold that Machine.Leave asks for replaces the deadline of the link (links.keepAliveSeen and tickPulse in internal/switches/reporter/keepalive.go), and the loss of BFD does not shorten it.
# CONTROL=1: the agent of w keeps running.
# needs: prompt
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/circuit.sh"
network "$WEST $EAST" "w-e:1"; hosts; circuit 1700; agents; change --service "$PAY,$ENDS"; carried; sleep 3
within 20 shows 'carrying 1\b' ctl service status || broken "the service does not count as carrying"
control || end TERM agent-w
at x ip link set dev w nomaster; sleep 4
ctl service status --json > status.json || broken "no status"; ctl link w e; ctl service status pay
echo "BFD at e: $(vsctl e get Interface w bfd_status:state)"
send h-w; [ "$DELIVERED" = 0 ] || broken "the circuit was not cut"
jq -e '.carrying == 0' status.json > /dev/null || bug "4 s after the cut no packet arrives, and the status counts the service as carrying"
right "the status does not count the service as carrying"
