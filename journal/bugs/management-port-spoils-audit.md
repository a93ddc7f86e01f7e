# `audit` exits with 3 once a router's management port has IPv6 disabled

**Found by** a tester (a model) of the fix of [arp-off-delivered](arp-off-delivered.md), at 30f01806.

**How it showed.** One router has `disable_ipv6` on its IPv4-only management port. 20 of 20 IPv6 packets arrive through the firewall, but `audit` cannot follow 9 of 77 and exits with 3, in 2 of 2 runs. It names neither the router nor the port.
An unused veth with `arp off` and no address did the same, and so did `htb` on the management port, in one run each.

**Control.** Without the setting it exits with 0. At 77c65aec it exits with 0 in all three states, in one run.

**The promise that it breaks.** None outright: it is a false doubt, and new. `linux-routers.md` and the changelog list what makes `audit` exit with 3, and name neither `disable_ipv6` nor `arp off`.

**Class.** refusal. The case belongs in `routers`.

**Cause.** By the code, `mayLose` asks `mayComeBy` for a packet with no first port, which is true if any port without a link has the trait. A port that takes no IPv6 brings no such packet, so it cannot change one's fate.

**Fix.** Those two settings count only at a port that the packet is known to cross. A qdisc that is not at the ingress has a trait of its own, which counts only for the packets that leave by its port.

**Tests.** The case of this name, and rows of `TestWhatARouterMayDoUnseenIsNotFollowed`.
