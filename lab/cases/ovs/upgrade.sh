# Sourced after ../released.sh and lib.sh. The case begins with the earlier release's programs, and these are the steps of the upgrade.
PRESENT=$BIN BIN=$RELEASED EARLIER=1
[ -x "$RELEASED/cairn-agent" ] || broken "RELEASED names no programs"
# new_controllers: restarts them all, and takes up the new cairnctl
new_controllers() { BIN=$PRESENT; end TERM c{1..7}; controllers c{1..7}; within 30 shows '2 more may fail' ctl status || broken "the cluster is not well"; }
finalize() {
	{ within 20 ctl upgrade finalize final && ctl plan sign final --key t/operators/operator1.key && ctl plan sign final --key t/operators/operator2.key &&
		ctl plan apply final; } > final.log 2>&1 || { cat final.log; broken "the upgrade was not finalized"; }
}
# move SWITCH: stops its old agent, moves it to Cairn's own bridge, and starts the new one
move() {
	EARLIER=; [ -z "${PID[agent-$1]}" ] || end TERM "agent-$1"
	echo "state = \"$W/$1/state\"" >> "$1/agent.toml"
	{ ctl upgrade switches "moves-$1" "$1" && admin "$1" move "moves-$1/$1.json"; } > "move-$1.log" 2>&1 || { cat "move-$1.log"; broken "$1 was not moved"; }
	agent "$1"
}
