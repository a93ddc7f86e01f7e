# The faults of the seeded trial. Each step starts one, and mends those that are due, so a few overlap.
# events.log gets a line for each: when it began, when it had been made, its name, and what it hit.
: "${FAULTS:=replug replug shuffle stop_agent pause_agent restart_daemon restart_database fill_table drain cut cut lose_quorum readdress}"
declare -A DUE HELD

# pick VARIABLE CHOICE...
pick() { local -n chosen=$1; shift; shift $((RANDOM % $#)); chosen=$1; }
# hold THING COMMAND: mend it by that command within five steps. It fails if the thing is still broken.
hold() { [ -z "${HELD[$1]}" ] && HELD[$1]=$2 && DUE[$((STEP + 1 + RANDOM % 5))]+=" $1"; }
mend() { local thing; for thing in ${DUE[$STEP]}; do eval "${HELD[$thing]}"; unset "HELD[$thing]"; echo "$EPOCHREALTIME $thing" >> mended.log; done; }
revive() { "$BIN/cairn-agent" --config "$1/agent.toml" >> "agent-$1.log" 2>&1 & PID[agent-$1]=$!; sleep 0.3; }
oncall() { ctl "$@" --key t/operators/oncall.key --timeout 3s >> drains.log 2>&1; }

fault_replug() {
	local sw port gap; pick sw w w e f1 f2; pick port ${PORTS[$sw]} $(tr ' ' '\n' <<< "$LINKS" | sed -n "s/^$sw-//p; s/-$sw\$//p"); pick gap 0 0.1 0.5
	vsctl "$sw" del-port br0 "$port"; sleep "$gap"; vsctl "$sw" add-port br0 "$port"
	hold "flows-$sw" "restore $sw"; HIT="$sw $port"
}
# Two ports leave, and come back in the other order.
fault_shuffle() {
	local sw p q; pick sw w e f1 f2; pick p ${PORTS[$sw]}; pick q ${PORTS[$sw]/$p/}
	vsctl "$sw" del-port br0 "$p" -- del-port br0 "$q"; vsctl "$sw" add-port br0 "$q"; vsctl "$sw" add-port br0 "$p"
	hold "flows-$sw" "restore $sw"; HIT="$sw $p $q"
}
fault_stop_agent() {
	local sw signal; pick sw $SWITCHES; pick signal TERM KILL
	hold "agent-$sw" "revive $sw" || return
	end "$signal" "agent-$sw"; HIT="$sw $signal"
}
fault_pause_agent() { local sw; pick sw $SWITCHES; hold "agent-$sw" "kill -CONT ${PID[agent-$sw]}" && kill -STOP "${PID[agent-$sw]}" && HIT=$sw; }
fault_restart_daemon() {
	local sw signal; pick sw $SWITCHES; pick signal TERM KILL
	end "$signal" "vswitchd-$sw"; vswitchd "$sw"; HIT="$sw $signal"
	if ((RANDOM % 2)); then restore "$sw"; else hold "flows-$sw" "restore $sw"; fi
}
fault_restart_database() { local sw; pick sw $SWITCHES; end TERM "ovsdb-$sw"; daemon ovsdb "$sw" ovsdb-server --remote=punix:db.sock; vsctl "$sw" set Bridge br0 "external_ids:step=$STEP"; HIT=$sw; }
fault_fill_table() {
	local sw room; pick sw w $SWITCHES; pick room -8 -2 0 0 1 3
	hold "table-$sw" "vsctl $sw clear Bridge br0 flow_tables" || return
	local limit=$(($(dump "$sw" table=0 | wc -l) + room))
	vsctl "$sw" -- --id=@t create Flow_Table flow_limit=$((limit > 1 ? limit : 1)) overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t > /dev/null; HIT="$sw $room"
}
fault_drain() { local what time; pick what a b f1 f2 $LINKS; pick time 2s 5s; oncall drain ${what/-/ } --for "$time" --force; HIT="$what $time"; }
fault_cut() { local l; pick l $LINKS; hold "link-$l" "at ${l%-*} ip link set dev ${l#*-} up" && at "${l%-*}" ip link set dev "${l#*-}" down && HIT=$l; }
fault_lose_quorum() {
	local three; pick three "c1 c2 c3" "c3 c4 c5" "c5 c6 c7" "c1 c4 c7"
	hold quorum "controllers $three" || return
	end KILL $three; HIT=$three
}
# A new to_mac gives a service a new number, and so new labels, but the same ends.
fault_readdress() {
	local s; pick s "${SERVICES[@]}"
	[[ -z ${HELD[quorum]} && $s = *to_mac* ]] || return
	s=${s/$MAC/$(printf 06:00:00:01:%02x:%02x $((STEP / 256)) $((STEP % 256)))}; HIT=${s#*=}
	{ timeout 3 "$BIN/cairnctl" --config t/client.toml plan draft "step$STEP" "$s" && ctl plan sign "step$STEP" --key t/operators/operator1.key &&
		ctl plan sign "step$STEP" --key t/operators/operator2.key && ctl plan apply "step$STEP" --timeout 3s; } >> changes.log 2>&1
}

storm() {
	local fault pause began; RANDOM=$SEED
	for ((STEP = 0; ; STEP++)); do
		mend
		if [ ! -e stormy ] || ! alive trial; then [ ${#HELD[@]} = 0 ] && return; continue; fi
		pick fault $FAULTS; pick pause 0 0.2 1 2 4; began=$EPOCHREALTIME HIT=
		control || "fault_$fault"
		[ -z "$HIT" ] || echo "${began/,/.} ${EPOCHREALTIME/,/.} $fault $HIT" >> events.log
		sleep "$pause"
	done
}
