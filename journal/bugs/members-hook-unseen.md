# `trace` does not see a tc hook on the member of a router's bridge

**Found by** a tester (a model) of the routers' new doubt about tc, at 77c65aec.

**How it showed.** A router's port to the firewall is a Linux bridge, and its member has `clsact` with a filter that redirects. 20 of 20 packets arrived, and the firewall forwarded none. `trace` said only "delivered", by `w m fw e`, in 2 of 2 runs.
`audit` exited with 3. By the code that is only because the member passes for a host's port of that router.

**Control.** With the filter on the bridge itself, `trace` has a way that cannot be followed, in one run.

**The promise that it breaks.** "A packet that meets `rp_filter`, or tc's `ingress` or `clsact`, counts as `unfollowed`" (`linux-routers.md`, P134).

**Class.** wrong. It is a relative of `source-checks-unseen`. The case belongs in `routers`.

**Cause.** `traitsOf` gives `Classified` to the hooked interface's own name, and not to its master, or to the interfaces that lie on it. A bond's member and the parent of a VLAN or macvlan should do the same. Those were not run.

**Fix.** A hook counts for a member's bond or bridge, for what is built on the interface, and for a VRF's members. XDP counts as a hook too. Only the bridge and the macvlan were run on a kernel.

**Tests.** `TestAHookCountsForEveryInterfaceWhosePacketsMeetIt` and `TestAProgramForXDPIsAHook` in agent/linux, and the case of this name.
