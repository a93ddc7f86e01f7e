#!/bin/bash
# Promise: "services avoid a circuit that fails its test" for full-size frames, and a narrower one is shut within 35 keep-alives. The manual
# lets a tunnel be adopted ("For a tunnel or another special port, add it to your bridge first"), and names no exception for it.
# The link w-e is a VXLAN tunnel of Open vSwitch over a network of the usual 1,500 bytes. The way over m is wide enough.
# Right: packets of 1,500 bytes arrive, by m.
# Instead: the service moves onto the tunnel, and loses every full-size packet. It is "protected", ping loses nothing, audit exits with 0, and no log has a word.
# Cause: the database gives a tunnel no MTU, and Width.Passes and Width.Send in agent/internal/wire/width.go take an MTU of 0 to ask for no proof.
# So no padded probe is ever sent, though one of LinkMTU would show it.
# CONTROL=1: the network under the tunnel passes 1,800 bytes.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/stream.sh" || exit 2; . "$CASES/ovs/lib.sh"
network "$WEST $EAST m,west,core" "w-m:10 m-e:10" "" $PAY
hosts; veth w under e under
MTU=1500; ! control || MTU=1800
# tunnel SWITCH PEER OWN_NUMBER
tunnel() {
	light $1 under
	vsctl $1 add-br phy -- set Bridge phy datapath_type=netdev -- add-port phy under -- set Interface under mtu_request=$MTU
	at $1 ip address add 172.16.0.$3/24 dev phy && at $1 ip link set dev phy up || broken "no address"
	vsctl $1 add-port br0 $2 -- set Interface $2 type=vxlan options:remote_ip=172.16.0.$((3 - $3))
	# The first try may say "File exists". The port then comes with the database's next change.
	admin $1 port adopt $2 --role link; vsctl $1 set Bridge phy external_ids:again=1
	admin $1 port adopt $2 --role link || broken "the tunnel was not adopted"
}
tunnel w e 1; tunnel e w 2
agents; carried
change --wire w,e,e,w,1
within 30 usable w e || broken "the tunnel did not come up"
sleep 12
echo "packets of 1,400 bytes:"; stream 1 100 1400; counted
[ "$LOST" -lt 50 ] || broken "even these are lost"
echo "packets of 1,500 bytes:"; stream 1 100 1500; counted
ctl link w e | sed 1d; ctl service status pay | sed 1d
[ "$LOST" -ge 50 ] || right "full-size packets arrive"
ctl service ping pay; audit
bug "every full-size packet is lost in the tunnel, though a wide way exists"
