#!/bin/bash
# The planned link w-e crosses a LAN that passes the agents' frames. The router x has a port there too, with no link in the plan.
# The link is usable. Then e's agent is restarted in good order, which takes 3 of the 10 s allowed, up to five times.
# Right: the link is usable 9 s after each, or within 25 s more. Control: x is not on the LAN.
. "$(dirname "$0")/../lib.sh"
SETTINGS="driver = 'linux'\nkeep_alive_ms = ${BEAT:-1000}" # At the default, on a busy machine, x may take the link with no restart.
network "w,west,edge e,west,edge x,west,edge" "w-e e-x"
space lan; on lan "link add hub up type bridge group_fwd_mask 0x4000"; on w "link delete to-e"
plug() { veth lan "of-$1" "$1" "$2"; on lan "link set of-$1 master hub"; }
plug w to-e; plug e to-w; agents
control || plug x lan
sleep 3; within 25 usable w to-e || bug "a sound link is down since x came, even with no restart"
for round in 1 2 3 4 5; do
	end TERM agent-e; sleep 3; agent e; sleep 9
	within 20 usable e to-x || broken "e's agent is not back"
	within 25 usable w to-e && continue
	ctl link w to-e; ctl route w e
	control || { on lan "link set of-x down"; within 10 usable w to-e && echo "the link returns once x is unplugged"; }
	bug "a sound link is still down over 30 s after restart $round of its agent"
done
right "the link is usable after each restart"
