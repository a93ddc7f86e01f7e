#!/bin/bash
# Each controller's name has two IPv4 addresses, as for two management networks. The switches are running when the first network
# stops passing. A small change shows that the switch a has moved to the second. It then gains 2,000 flows, and its neighbour b loses power.
# Right: within 30 s the link is down and the flows are saved. CONTROL=1 stops the second network instead. TCP=1 runs a with tcp_only.
. "$(dirname "$0")/../lib.sh"
toys
at=(); cp /etc/hosts hosts; mount --bind hosts /etc/hosts
for i in 1 2 3 4 5 6 7; do
	for n in 0 1; do must ip address add 10.9.$n.$i/32 dev lo; echo "10.9.$n.$i c$i.test" >> hosts; done
	at+=(--at dc$((i % 3 + 1))=c$i.test:$((7390 + 10 * i)))
done
found "${at[@]}"
for i in 1 2 3 4 5 6 7; do
	p=$((7390 + 10 * i)); printf '[listen]\npeer = ":%d"\nswitch = ":%d"\napi = ":%d"\n' $p $((p + 1)) $((p + 2)) >> t/c$i/cairn.toml
done
start $ALL; must well
line a; on a ${TCP:+-tcp}; on b; on c; settled 30 a b c || broken "the switches did not settle"; must up a 1
must nft "add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in iifname to-a ip daddr 10.9.${CONTROL:-0}.0/24 drop"
[ -n "$TCP" ] || { must saved a 20 set 0 1 7; grep 'saved: set' a.log; }
tell a set 1 2000 7; sleep 1; crash b; sever a 1
down a 1 30 && await 10 'saved: set 1 2000' cat a.log && right "$(grep 'saved: set 1 2000' a.log)"
cat a.status; grep problem a.log | tail -n 3; ctl route a b
bug "after 30 s the view has $(ctl switch a --json | jq .switch.flow_count) of the switch's flows, and the dark link is: $(ctl link a 1 | grep -oE 'usable|down' | head -n 1)"
