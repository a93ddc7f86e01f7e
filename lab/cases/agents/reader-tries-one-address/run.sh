#!/bin/bash
# Each controller's name has two IPv4 addresses, as for two management networks. The first network stops passing, for the readers' ports.
# Right: within 40 s a read is fresh again. CONTROL=1 stops the second network instead.
. "$(dirname "$0")/../lib.sh"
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
must ctl switch a --linearizable
must nft "add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in ip daddr 10.9.${CONTROL:-0}.0/24 tcp dport { 7402, 7412, 7422, 7432, 7442, 7452, 7462 } drop"
await 40 ', fresh' ctl switch a --linearizable && right "a read is fresh"
ctl switch a
bug "for 40 s no read was fresh, though each controller's name has an address that works"
