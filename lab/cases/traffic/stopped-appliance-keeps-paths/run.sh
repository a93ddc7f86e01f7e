#!/bin/bash
# Promise: "If one of its ports goes down or is deleted, the waypoint drops all, and paths move to another." The status names the port at fault.
# The appliance of fw is a virtual machine or a container, which is stopped: its veth pairs go with it. The firewall fw2 is sound.
# Right: the service moves to fw2, and its packets arrive.
# Instead: it stays on fw and loses everything, for good, and the status says that it carries. Ping loses nothing.
# A customer's device that is deleted is missed likewise: its service carries, trace says "delivered", and audit exits with 0.
# Cause: Open vSwitch keeps a port whose device has gone, as down and with the address 0. unreadable in agent/internal/bridge/ports.go takes just that for
# a device in another namespace, so ports.look calls the port lit, and site.fault reports neither ApplianceCutOff nor PortDark.
# CONTROL=1: the appliance's devices are set down, and not deleted.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $FW fw2,west,firewall $EAST" "w-fw:1 fw-e:1 w-fw2:5 fw2-e:5" "$POLICY"
customer w p; customer e r; appliance fw
at wall ip link add name wall up type bridge && at wall ip link set dev to master wall && at wall ip link set dev from master wall || broken "no appliance"
agents
change --service "red,10.2.0.0/24,w,e,from_port=p,to_port=r,to_mac=$MAC"; carrying 1
within 30 shows '^path: w fw e' ctl service status red && within 20 reaches h-p h-r || broken "the service does not cross the appliance"
within 20 not shows nsh_spi dump fw2/cairn table=4
if control; then at wall ip link set dev to down; at wall ip link set dev from down
else at wall ip link delete dev to; at wall ip link delete dev from; fi || broken "the appliance was not stopped"
sleep 1; within 30 reaches h-p h-r
probe h-p h-r; say "$GOT of 20 packets arrive"; ctl service status red | sed 1d
[ "$GOT" = 0 ] || right "the service has moved to fw2"
ctl service ping red; ofctl fw/cairn show | grep -A2 '(to)'
bug "30 s after its appliance's ports were deleted, the service is still sent there, and its state is $(ctl service status red --json | jq -r .service.state)"
