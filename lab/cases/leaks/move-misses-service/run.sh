#!/bin/bash
# Promise (docs/operating/moving-a-switch.md): a move is refused if its file "lacks a service", and for a service with no from_port it "adds a flow to your bridge that
# drops its prefix". The manual does tell you to write the files again if services change.
# w runs the last release, and its default route goes straight to e. After the upgrade is finalized and the files are written, the operators add the service pay,
# with no first port, under a policy that asks for the firewall. All switches are then moved with those files, and the operator does what each move prints.
# Right: the move of w is refused, or the new agent holds the prefix. No packet of pay goes round the firewall.
# Instead: the move says nothing of pay, 20 of 20 packets go on taking the default route, and the status says that pay carries them through the firewall.
# Cause: refuseOutdated in agent/internal/move/move.go compares the file only with the old agent's record, which stopped changing at the upgrade.
# CONTROL=1: pay is added before the files are written. RELEASED=FOLDER has the released programs.
# needs: cores=2 seconds=90
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
RELEASE=5be4ffd7; . "$CASES/released.sh"
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"; . "$LIB/upgrade.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1 w-e:1" "$POLICY" other,10.3.0.0/24,w,e; machine w 10.1.0.2; plug w host; machine e 10.2.0.2; plug e host
flow w priority=1,ip,actions=output:e; flow e "priority=1,ip,nw_dst=10.2.0.0/24,actions=set_field:$MAC->eth_dst,output:host"
agents; carrying 1; carried
new_controllers; finalize
! control || change --service "$PAY"
ctl upgrade switches moves > moves.log 2>&1 || broken "no files: $(cat moves.log)"
control || change --service "$PAY"
EARLIER=
for s in e fw w; do
	end TERM "agent-$s"; echo "state = \"$W/$s/state\"" >> "$s/agent.toml"
	admin $s move "moves/$s.json" > "move-$s.log" 2>&1 || { cat "move-$s.log"; control && broken "$s was not moved"; right "the move was refused"; }
	agent $s
done
cat move-w.log; pass_all fw; agents
within 30 shows 'carrying 2\b' ctl service status; send h-w; ctl service status pay
[ "$BYPASSED" = 0 ] && right "no packet went round the firewall"
bug "the move passed over pay: $BYPASSED of 20 packets go round the firewall"
