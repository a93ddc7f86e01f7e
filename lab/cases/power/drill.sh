#!/bin/bash
# drill.sh PROGRAMS: real packets amid power cuts of switches and controllers. SEED and FOR (seconds) are variables.
# Two tenants with one prefix and a line cross one of two firewalls. No packet may leak, and 20 s after each round all must carry, as status must say.
# The controllers share an ext4 disk, of which a cut of all keeps only what has been written to it.
. "$(dirname "$0")/../ovs/lib.sh" || exit 2; . "$LIB/probe.sh"; . "$LIB/../power/lib.sh"
RANDOM=${SEED:-1}; ALL="c1 c2 c3 c4 c5 c6 c7"
truncate -s 1500M data.disk; mkfs.ext4 -q data.disk; mkdir data; mount -o loop data.disk data || exit 3
controllers() {
	local c
	for c; do
		[ -e "$c.boot" ] || { cat /proc/sys/kernel/random/uuid > "$c.boot"; rm -rf "$c.memory"; mkdir "$c.memory"; }
		[ -e "data/$c" ] || { cp -a "t/$c" data; cp t/plan t/trust data; sync -f data; }
		RUNTIME_DIRECTORY=$W/$c.memory unshare -m sh -ec 'mount --bind $0.boot /proc/sys/kernel/random/boot_id; exec $1/cairn controller --config data/$0/cairn.toml' "$c" "$BIN" >> "$c.log" 2>&1 & PID[$c]=$!
	done
}
# With IN_BAND=1 only m has a management network.
[ -z "$IN_BAND" ] || agent() {
	local in=; settings "$1"; [ "$1" = m ] || in="nsenter --net=ns/$1"
	$in "$BIN/cairn-agent" --config "$1/agent.toml" >> "agent-$1.log" 2>&1 & PID[agent-$1]=$!
}
NO_FILTER=1 network "$WEST $EAST f,west,firewall g,west,firewall m,west,core n,west,core" "w-m:1 w-n:2 m-n:1 m-f:1 n-g:1 m-g:3 f-g:1 f-e:1 g-e:1" "$POLICY"
filter() { [[ $1 != [fg] ]] || flow "$1/cairn-waypoint" "udp,tp_dst=443,actions=ct(commit,$ZONE),in_port"; }
filter f; filter g
for h in a1 a2 a3; do customer w $h; done; for h in b1 b2 b3; do customer e $h; done; agents
change --service "red,10.2.0.0/24,w,e,from_port=a1,to_port=b1,to_mac=$MAC" --service "blue,10.2.0.0/24,w,e,from_port=a2,to_port=b2,to_mac=$MAC,bandwidth=10M" --service line,e-line,w,e,from_port=a3,to_port=b3
python3 "$LIB/../power/drill.py" "$W/ns" h-a1:h-b1 h-a2:h-b2 h-a3:h-b3 h-b3:h-a3 > leaks.log 2>&1 & PID[drill]=$!
flowing() { local t; read -r -a t < arrivals; for t in "${t[@]:0:4}"; do [ "$t" -lt 300 ] || return 1; done; }
well() { flowing && shows 'protected 3,' ctl service status && [ "$(for l in $LINKS; do usable "${l%-*}" "${l#*-}" || echo no; done)" = "" ] && flowing; }
within 30 well || { ctl service status; broken "nothing carries"; }
ports() { local l; for l in $LINKS; do [[ $l != $1-* ]] || at "$1" ip link set dev "${l#*-}" "$2"; [[ $l != *-$1 ]] || at "$1" ip link set dev "${l%-*}" "$2"; done; }
off() {
	if [[ $1 = c? ]]; then end KILL "$1"; rm "$1.boot"; return; fi
	end KILL {agent,vswitchd,ovsdb}-"$1"; [ $((RANDOM % 3)) = 0 ] || ports "$1" down; rm -f "$1"/state* "$1"/*.{sock,mgmt,snoop,ctl}
}
on() { if [[ $1 = c? ]]; then controllers "$1"; else ports "$1" up; power_on "$1"; filter "$1"; fi; }
pause() { sleep "$((RANDOM % $1)).$((RANDOM % 10))"; }
rounds=0 last=$((SECONDS + ${FOR:-240}))
while [ $SECONDS -lt $last ]; do
	cut=() kind=$((RANDOM % 4))
	for s in $SWITCHES; do [ $((RANDOM % 3)) = 0 ] || [ $kind = 3 ] && cut+=("$s"); done
	case $kind in 0) cut+=(c$((RANDOM % 3 + 1)) c$((RANDOM % 4 + 4)));; *) cut+=($ALL);; esac
	for x in $(shuf --random-source=<(yes $RANDOM) -e "${cut[@]}"); do off "$x"; [ $((RANDOM % 3)) != 0 ] || pause 1; done
	[ $kind = 0 ] || { cp --sparse=always data.disk data.cut; umount data; mv data.cut data.disk; mount -o loop data.disk data; }
	pause 3
	for x in $(shuf --random-source=<(yes $RANDOM) -e "${cut[@]}"); do on "$x"; [ $((RANDOM % 3)) != 0 ] || pause 2; done
	began=$SECONDS; within 60 flowing; flowed=$((SECONDS - began)); within 20 well; ok=$?
	say "round $((++rounds)), ${cut[*]}: packets after $flowed s, all well after $((SECONDS - began)) s"
	[ ! -s leaks.log ] || { head leaks.log; bug "a packet leaked"; }
	[ $ok = 0 ] && [ $flowed -le 20 ] || { cat arrivals; ctl status; ctl links; ctl service status; within 90 well || bug "the services did not return"; slow=1; }
done
read -r -a t < arrivals
[ -z "$slow" ] || bug "the services were slow to return"
right "$rounds rounds, ${t[5]} packets sent, ${t[4]} delivered, and no leak"
