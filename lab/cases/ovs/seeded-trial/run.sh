#!/bin/bash
# needs: cores=2 seconds=380 prompt hunt
# A seeded trial on six bridges. Tenants with the same addresses send marked packets through portless services, stateful filters, an appliance, constraints
# and a diverse pair, while faults overlap at random. The program in this folder sends the packets, and judges each on every link and where it comes out.
#   SEED=1 PACKETS=1000000 RATE=4000   A seed fixes the packets and the order of the faults, but not their timing.
#   FAULTS="replug cut ..."            Only these of faults.sh. CONTROL=1: none.
#   PLANT=NAME                         One of the defects in plant, which the trial must report.
# Right: no packet loops, passes a filter that must drop it, breaks a constraint, or leaves by another port or VLAN than its service's,
# and every service carries again at the end. The symptom of an open bug is only counted, for as long as the README lists it.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../lib.sh"; . "$LIB/probe.sh"; . "$HERE/faults.sh"
: "${SEED:=1}" "${PACKETS:=1000000}" "${RATE:=4000}"
go build -C "$HERE" -buildvcs=false -o "$W/trial" || broken "the trial was not built"

# The link a-e leads round both firewalls. f2 has the appliance, and f1 has tenants of its own.
NO_FILTER=1 network "$WEST a,west,core b,west,core f1,west,firewall f2,west,firewall $EAST" \
	"w-a:1 w-b:2 a-b:1 a-f1:1 b-f2:1 f1-f2:3 f1-e:1 f2-e:1 a-e:1" "$POLICY east,west,firewall"
declare -A PORTS=([w]="trunk red guest side uplink" [e]="trunk red lan pair" [f1]="red lan" [f2]="to from")
space hosts
for sw in w e f1 f2; do for p in ${PORTS[$sw]}; do veth $sw "$p" hosts "$sw-$p"; light hosts "$sw-$p"; plug $sw "$p"; done; done
for sw in $SWITCHES; do vsctl "$sw" set Open_vSwitch . other_config:vlan-limit=$((1 + SEED % 2)); done

# service NAME PREFIX SWITCH[:PORT[:VLAN]] SWITCH[:PORT[:VLAN]] [CONSTRAINT]
SERVICES=()
service() {
	local from in in_vlan to out out_vlan
	IFS=: read -r from in in_vlan <<< "$3"; IFS=: read -r to out out_vlan <<< "$4"
	SERVICES+=("--service=$1,$2,$from,$to${in:+,from_port=$in}${in_vlan:+,from_vlan=$in_vlan}${out:+,to_port=$out,to_mac=$MAC}${out_vlan:+,to_vlan=$out_vlan}${5:+,$5}")
	echo "service $*" >> layout
}
# tenant NAME WEST_END EAST_END
tenant() { service "$1" 10.2.0.0/24 "$2" "$3"; service "$1-back" 10.1.0.0/24 "$3" "$2"; }
tenant6() { service "$1" fd00:2::/48 "$2" "$3"; service "$1-back" fd00:1::/48 "$3" "$2"; }
tenant red w:red e:red; tenant6 red6 w:red e:red
tenant blue w:trunk:100 e:trunk:200; tenant6 blue6 w:trunk:100 e:trunk:200
tenant green w:trunk:200 e:trunk:100
tenant near f1:red e:trunk:400
service gold 10.2.0.0/24 w:trunk:300 e:trunk:300 avoid_switches=f1
service gold-back 10.1.0.0/24 e:trunk:300 w:trunk:300 avoid_switches=f1
service grey 10.2.0.0/24 w:trunk:400 e:trunk:500 avoid_switches=a
service red-wide 10.2.0.0/16 w:red w:side:100
service short 10.2.0.0/24 w:trunk:500 w:side
service main 10.3.0.0/24 w:trunk:600 e:pair:100 diverse_from=spare
service spare 10.3.1.0/24 w:trunk:600 e:pair:200 diverse_from=main
service any 10.2.0.0/24 w e
service any6 fd00:2::/48 w e
service any-wide 10.2.0.0/15 w f1
service any-back 10.1.0.0/16 e f1
for sw in w e f1; do for p in ${PORTS[$sw]}; do echo "port $sw $p"; done; done >> layout
for l in $LINKS; do echo "link ${l/-/ }"; done >> layout
echo "appliance f2-to f2-from" >> layout

# A source address ends in 2 to pass, 3 to be tracked, 66 to be dropped by a firewall, and 77 by an ingress filter.
# from SIDE HOST: the matches for both families
from() { printf 'ip,nw_src=10.%d.0.%d ipv6,ipv6_src=fd00:%d::%x ' "$1" "$2" "$1" "$2"; }
operators_flows() {
	local m p zone=reg15[0..15]; [ "$PLANT" != zone ] || zone=0
	if [[ $1 = f? ]]; then
		for m in $(from 1 3); do echo "table=1,priority=10,reg13=1,$m,actions=ct(commit,zone=$zone),goto_table:251"; done
		for m in $(from 2 3); do echo "table=1,priority=10,reg13=1,$m,actions=ct(zone=$zone,table=2)"; done
		echo 'table=2,ct_state=+trk+est,actions=goto_table:251'
		echo 'table=1,priority=0,reg13=1,actions=goto_table:251'
	fi
	[ "$1" != f1 ] || for m in $(from 1 66; from 2 66); do echo "table=1,priority=10,reg13=1,$m,actions=drop"; done
	[[ ${PORTS[$1]} != *lan* ]] || echo "table=1,priority=5,reg13=0,actions=set_field:$MAC->eth_dst,output:lan"
	[ "$1" = f2 ] || for p in ${PORTS[$1]}; do for m in $(from 1 77; from 2 77); do echo "table=250,priority=10,in_port=$p,$m,actions=drop"; done; done
}
# restore SWITCH: what the operator's script does after a restart or a replug
restore() {
	{ echo 'delete cookie=1/-1'; operators_flows "$1" | sed 's/^/add cookie=1,/'; } > flows
	ofctl "$1" add-flows flows --bundle || broken "the flows of $1 were refused"
	[ "$1" != w ] || ofctl w add-flow cookie=1,priority=1,ip,actions=output:uplink 2> /dev/null # The table may be full.
}
plant() {
	case $PLANT in
	'' | zone | pair) ;;
	port) flow e 'table=1,priority=9,actions=output:red' ;;
	tag) flow e 'table=1,priority=9,actions=push_vlan:0x8100,set_field:4103->vlan_vid,output:lan' ;;
	twice) flow e 'table=1,priority=9,actions=output:lan,output:lan' ;;
	firewall) flow f1 'table=1,priority=20,reg13=1,actions=goto_table:251' ;;
	ingress) flow w 'table=250,priority=20,ip,actions=goto_table:251' ;;
	uplink) flow w 'priority=65535,in_port=red,ip,nw_src=10.1.0.2,actions=output:uplink' ;;
	avoid) flow b 'priority=65535,in_port=w,mpls,actions=output:a' ;;
	loop) flow f2 'priority=65535,in_port=b,mpls,actions=dec_mpls_ttl,in_port'; flow b 'priority=65535,in_port=f2,mpls,actions=in_port' ;;
	*) broken "no defect is named $PLANT" ;;
	esac
}

for sw in $SWITCHES; do restore "$sw"; done
agents; end TERM agent-f2; printf 'to_appliance = "to"\nfrom_appliance = "from"\n' >> f2/agent.toml; revive f2
[ "$PLANT" != pair ] || SERVICES=("${SERVICES[@]%,diverse_from=*}")
change "${SERVICES[@]}"; carrying ${#SERVICES[@]}; plant

# The program makes the file "stormy" once every service has carried, and removes it near the end. It sends the rest when "calm" is there.
touch events.log
./trial -seed "$SEED" -packets "$PACKETS" -rate "$RATE" -readme "$LIB/../../../README.md" > trial.log 2>&1 & PID[trial]=$!
until [ -e stormy ] || ! alive trial; do sleep 0.1; done
storm
within 60 shows "carrying ${#SERVICES[@]}\b" ctl service status || ctl service status
sleep 3; touch calm
wait "${PID[trial]}"; verdict=$?; unset 'PID[trial]'
for sw in $SWITCHES; do dump "$sw" > "flows-$sw.log"; done
echo "seed $SEED, faults:" $(awk '{ print $3 }' events.log | sort | uniq -c); cat trial.log
for p in "${!PID[@]}"; do alive "$p" || { [[ $p = @(vswitchd|ovsdb)-* ]] && [ $verdict != 1 ] && broken "$p died"; bug "$p died"; }; done
case $verdict in
0) right "no new symptom in $PACKETS packets" ;;
1) bug "the lines marked NEW match no open bug" ;;
*) broken "the trial gave no verdict" ;;
esac
