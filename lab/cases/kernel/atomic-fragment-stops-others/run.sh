#!/bin/bash
# needs: cores=3 seconds=150
# Promise (docs/using/filters.md#fragments): a filter judges a datagram by its first fragment, and passes what it sends back. Tenants stay apart (docs/using/tenants.md).
# On the kernel's datapath, the firewall e passes all. Red sends whole IPv6 datagrams that have a fragment header, which RFC 6946 calls atomic fragments.
# Then blue sends datagrams for the same port, each in two fragments.
# Right: blue's arrive.
# Instead: their first fragments are dropped, until the cache is next checked.
# Cause: Linux takes an atomic fragment for a first one, and ovs-vswitchd for a whole datagram. So the filter's verdict is cached for every tenant's first fragments,
# without the flow of FilterFlows (internal/switches/pipeline/fragments.go) that marks them as seen. judgedFlows then takes none back.
# CONTROL=1: red's datagrams are in two fragments too.
. "$(dirname "$0")/../lib.sh"
network "$WEST e,east,firewall" "w-e:1" "$POLICY" "red,,fd02::/64,w,e,a,,b,,$MAC, blue,,fd02::/64,w,e,c,,d,,$MAC,"
customer w a; customer e b; customer w c; customer e d; started 2
red() { python3 "$CASES/kernel/parts.py" "$W/ns" h-a h-b "$@"; }
blue() { python3 "$CASES/kernel/parts.py" "$W/ns" h-c h-d "$@"; }
within 30 shows 20 red udp6 && within 30 shows 20 blue udp6-parts || broken "the services carry nothing"
cached() { appctl e dpctl/dump-flows | grep frag=first; }
within 40 not cached || broken "the cache keeps an idle entry"
kind=atomic; ! control || kind=udp6-parts
echo "red: $(red $kind) of 20 arrive"
got=$(blue udp6-parts); later=$(blue udp6-parts); cached
[ "$got" = 20 ] || bug "after red's atomic fragments, only $got and then $later of 20 of blue's fragmented datagrams pass a firewall that passes all"
right "blue's datagrams arrive"
