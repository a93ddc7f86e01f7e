# A new rule of nftables stays unseen for minutes on a router with many routes

**Found by** a tester (a model) of the fix of [nftables-unseen](nftables-unseen.md), at 30f01806.

**How it showed.** The agent has `CAP_NET_ADMIN`, and its router has 100,000 routes. A forward chain is added that drops everything. 0 of 20 packets arrive, and `trace` still said "delivered" 86 s later, when the run ended.
With a few routes, `audit` exited with 0 twice after the rule was added, and with 3 about 17 s later, in one run. The machine was very busy, which lengthens all these times.

**Control.** If an address is added after the rule, `trace` has the doubt at its first look, 20 s later, in one run.

**The promise that it breaks.** "A packet that meets a rule of nftables or iptables ... counts as `unfollowed`" (`linux-routers.md`), which names no delay. An exit status of 0 means sound (P135).

**Class.** wrong. The case belongs in `routers`.

**Cause.** The agent does not listen to `NFNLGRP_NFTABLES`, so only a survey finds a chain. With no event, `settle` rests for 100 times as long as the last survey of all routes took.

**Fix.** An event of nftables starts a survey, unless it is only of a set's elements. The older iptables has no events, so its first table still waits for the next survey.

**Tests.** `TestANewChainIsHeardOf` in agent/linux, and the case of this name.
