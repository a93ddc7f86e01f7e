# The agent could not reach an Open vSwitch that runs as its own user

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** It waited for the bridge for ever.

**Cause.** Its unit has no capabilities and no groups, and the sockets have the mode 0770.

**Fix.** The unit has the groups `openvswitch` and `hugetlbfs`, which the package makes if they are missing. `CAP_DAC_OVERRIDE` would serve for any group, but would also open a controller's key on the same machine. This is untested under a real systemd: the case imitates the unit with `setpriv`.

**Test.** `lab/cases/routers/unprivileged-ovs-unreachable`.
