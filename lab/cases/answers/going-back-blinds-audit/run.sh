#!/bin/bash
# needs: cores=2 seconds=60
# Promise (operating/upgrade.md#going-back, reference/bridges.md#what-the-agent-sets): until you finalize you can go back, and four commands remove what the old agent would leave.
# A line and an IP service pass a firewall. Its agent is upgraded, and then goes back to 17bc9f12 with those four commands.
# Right: the switch is as before: `audit` follows every packet and exits with 0, and once the operator's only rule is deleted, the filter counts as lost.
# Instead: the new agent's gates for lines stay in the filter for good. The old agent reports them as the operator's, so `audit` cannot follow
# what passes that firewall, and `audit` exits with 3. With no rule of the operator's left, the filter drops all and its services count as carrying.
# Cause: pipeline.Needs.Flows writes flows that the old IsFilterFlow does not know. Neither the old agent nor the manual's commands remove them.
# CONTROL=1: the agent restarts twice with the old program.
# RELEASED=FOLDER has the programs of 17bc9f12. Otherwise they are built from the checkout's history.
RELEASE=17bc9f12; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../../use/lib.sh"
PRESENT=$BIN BIN=$RELEASED
NO_FILTER=1 network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"
flow fw/cairn-waypoint cookie=1,actions=in_port
customer w host h-w; customer e host h-e; customer w p l-w; customer e p l-e; agents
change --service pay,10.2.0.0/24,w,e,$ENDS --service bank,e-line,w,e,from_port=p,to_port=p
within 30 reaches 10.2.0.2 && within 30 carrying bank && within 10 ctl audit || broken "the services do not carry, or the audit is not clean"
restart() { local saved; saved=$(grep -c "saved this agent's start" agent-fw.log); agent fw; within 30 starts $((saved + 1)) || broken "the agent did not start"; sleep 2; }
starts() { [ "$(grep -c "saved this agent's start" agent-fw.log)" -ge "$1" ]; }

say "the upgrade"; control || BIN=$PRESENT
for c in c{1..7}; do end TERM $c; controllers $c; sleep 0.5; within 30 shows '2 more may fail' ctl status || broken "the cluster is not well"; done
end TERM agent-fw; restart
within 10 ctl audit || broken "the audit is not clean after the upgrade"

say "going back"; BIN=$RELEASED; end TERM agent-fw
for twin in $(vsctl fw --bare --columns=name find Interface bfd:cairn=dark); do vsctl fw clear Interface "$twin" bfd; done
for family in inet arp netdev bridge; do at fw nft delete table $family cairn 2> /dev/null; done
ofctl fw del-flows cookie=0xca13000000000001/-1
for filter in cairn-ingress cairn-waypoint; do ofctl fw/$filter del-flows cookie=0xca12000000000000/-1; done
restart
for c in c{1..7}; do end TERM $c; controllers $c; sleep 0.5; within 30 shows '2 more may fail' ctl status || broken "the cluster is not well"; done
within 30 reaches 10.2.0.2 || broken "pay does not carry"
within 5 ctl audit; audit; ctl trace pay | tail -n 4 | cut -c 1-160
say "the operator's rule is deleted"; ofctl fw/cairn-waypoint del-flows cookie=1/-1
within 8 is pay down; STATE=$(state pay); shows nowhere frames h-w 10.2.0.2 h-e || broken "packets still arrive"
[[ $AUDIT = 0 && $STATE = down ]] || bug "after going back, audit exits with $AUDIT and cannot follow $UNFOLLOWED ways; with the filter emptied, no packet arrives and pay is $STATE"
right "the switch is as before"
