#!/bin/bash
# needs: cores=3 seconds=150
# Promise (docs/using/filters.md#fragments): a first fragment "is dropped if it is too short to show" what the rules judge, and the agent's flows "drop packets whose IP length is wrong".
# On the kernel's datapath, the firewall e drops ICMP's echo requests, and passes the rest. The tenant red sends first fragments of such a request
# whose IP length, 24, ends within the ICMP header. Then it sends sound requests, each in two fragments.
# Right: the firewall drops them, as it did before.
# Instead: they arrive whole.
# Cause: Linux reads the type 8 beyond the IP length, and ovs-vswitchd reads 0, an echo reply. The verdicts on that are cached under the type 8.
# protocolFlows (internal/switches/pipeline/fragments.go) trims only a whole datagram, no guard is for ICMP, and judgedFlows takes back an unseen echo reply.
# CONTROL=1: no short fragment is sent.
. "$(dirname "$0")/../lib.sh"
network "$WEST e,east,firewall" "w-e:1" "$POLICY" "red,,10.2.0.0/24,w,e,a,,b,,$MAC,"
flow e/cairn-waypoint priority=1,icmp,icmp_type=8,actions=drop
customer w a; customer e b; started 1
within 30 reaches h-a h-b || broken "the service carries nothing"
parts() { python3 "$CASES/kernel/parts.py" "$W/ns" h-a h-b "$@"; }
[ "$(parts echo) $(parts echo-parts)" = "0 0" ] || broken "the filter does not work"
cached() { appctl e dpctl/dump-flows | grep 'icmp(type='; }
within 40 not cached || broken "the cache keeps an idle entry"
if ! control; then parts short-part 1 > /dev/null; fi
got=$(parts echo-parts); appctl w dpctl/dump-flows | grep frag=first; appctl e dpctl/dump-flows | grep frag=first
[ "$got" = 0 ] || bug "after a short fragment, the firewall passes $got of 20 forbidden echo requests in fragments"
right "the firewall drops them still"
