# Sourced by NAME/run.sh in place of ovs/lib.sh. It plays the case again in the emulated machine of lab/ovs/trial/kernel.sh, where the
# bridges use the kernel's datapath. KERNEL=FOLDER keeps the kernel between runs, one run at a time.
# The emulator is slow, so there are four controllers with slow timers, slow keep-alives, and no BFD.
CASES=$(dirname "$(dirname "$(realpath "${BASH_SOURCE[0]}")")")
if [ "$CAIRN_DATAPATH" != system ]; then
	[ -n "$1" ] || { echo "usage: run.sh PROGRAMS_FOLDER [CHECKOUT]"; exit 2; }
	for p in qemu-system-x86_64 /bin/busybox cpio depmod; do command -v $p > /dev/null || { echo "SET-UP FAILED: no $p"; exit 2; }; done
	vm=${KERNEL:-$(mktemp -d)}; [ -n "$KERNEL" ] || trap 'rm -rf "$vm"' EXIT
	mkdir -p "$vm"/{bin,cases/kernel} && cp "$1"/cairn{,ctl,-agent} "$CASES/../../deploy/cable-filters" "$vm/bin" &&
		cp -r "$CASES"/{kernel,verdicts.sh} "$vm/cases" && mkdir -p "$vm/cases/ovs" && cp "$CASES"/ovs/*.{sh,py} "$vm/cases/ovs" || exit 2
	bash "$CASES/../ovs/trial/kernel.sh" "$vm" env CONTROL="$CONTROL" bash "cases/kernel/$(basename "$(dirname "$(realpath "$0")")")/run.sh" bin | tee "$vm/out"
	grep -q '^RIGHT: ' "$vm/out" && exit 0
	grep -q '^BUG: ' "$vm/out" && exit 1
	exit 2
fi
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
bridge() {
	space "$1"; mkdir -p "$1"; ovsdb-tool create "$1/conf.db" || broken "no database"
	at "$1" sh "$BIN/cable-filters" || broken "no cables to the filters"
	daemon ovsdb "$1" ovsdb-server --remote=punix:db.sock
	within 30 test -S "$1/db.sock"
	vsctl "$1" --no-wait init -- set Open_vSwitch . other_config:n-handler-threads=1 other_config:n-revalidator-threads=1 \
		-- add-br br0 -- set Bridge br0 fail_mode=secure
	vswitchd "$1"
}
vswitchd() { daemon vswitchd "$1" ovs-vswitchd; vsctl "$1" set Bridge br0 "external_ids:process=$!"; }
# network "NAME,REGION,ROLE ..." "A-B:COST ..." [POLICY]: as in ovs/lib.sh, but it starts no controller either.
network() {
	local s l a b cost
	SWITCHES= LINKS=; mkdir net
	printf '%s\n' name,region,role $1 > net/switches.csv
	echo a,a_port,b,b_port,cost > net/links.csv
	for l in $2; do IFS=-: read -r a b cost <<< "$l"; echo "$a,$b,$b,$a,$cost" >> net/links.csv; LINKS+=" $a-$b"; done
	[ -z "$3" ] || printf '%s\n' from_region,to_region,via_role $3 > net/policies.csv
	[ -z "$4" ] || printf '%s\n' name,type,prefix,from,to,from_port,from_vlan,to_port,to_vlan,to_mac,bandwidth $4 > net/services.csv
	"$BIN/cairnctl" init net t --controllers 4 --latency 10s > init.log 2>&1 || { cat init.log; broken "init"; }
	for s in $1; do SWITCHES+=" ${s%%,*}"; bridge "${s%%,*}"; settings "${s%%,*}"; printf 'keep_alive_ms = 1000\nbfd_ms = 0\n' >> "${s%%,*}/agent.toml"; done
	for l in $LINKS; do cable "${l%-*}" "${l#*-}"; done
	for s in $1; do [[ ! $s =~ ,(firewall|nat)$ ]] || pass_all "${s%%,*}"; done
}
# started N: starts the controllers and the agents, and waits until that many services carry traffic
started() {
	local s
	controllers c1 c2 c3 c4; for s in $SWITCHES; do agent "$s"; done
	carrying_now() { sleep 2; shows "carrying $1\b" ctl service status; }
	within 180 carrying_now "$1" || { ctl service status; tail -n 5 ./*.log; broken "the services were not laid"; }
}
