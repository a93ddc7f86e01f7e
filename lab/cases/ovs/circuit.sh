# Sourced after lib.sh. circuit MTU: leads the link w-e through a Linux bridge in the namespace x, which passes frames of that size.
circuit() {
	local p; space x; recable e w x w; veth x e e w; light x e; adopt e w link
	at x ip link add name line up type bridge group_fwd_mask 0x4000 || broken "no Linux bridge"
	for p in w e; do at x ip link set dev $p master line; done; widen "$1"
}
# widen MTU: changes that size. Linux allows four more bytes, for a tag.
widen() { local p; for p in w e; do at x ip link set dev $p mtu $(($1 - 4)); done; }
