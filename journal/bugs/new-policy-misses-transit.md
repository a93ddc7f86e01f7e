# A new policy leaves passing packets to an application whose first switch takes no bar

**Found by** a tester (a model) of the fix of [application-takes-transit](application-takes-transit.md), at 77c65aec.

**How it showed.** The operators' flow sends west's packets to m, where an application's service with no first port takes them to e. The agent of m dies. The operators then add a policy from west to east.
10 s after `plan apply`, 20 of 20 packets still came to e with no firewall, in 2 of 2 runs. `service status` said "carrying" and "protected". `audit` counted no bypass, and named m as silent.
The same showed once with no fault, in an upgrade from 13b75d06. With new controllers and the policy in force, such packets went round the firewall until the agent of m was upgraded. The journal admits that a released agent takes no bars, but the changelog does not.

**Control.** If the service names the link's port, e takes its last rule away and no packet arrives, in one run.

**The promise that it breaks.** A path that breaks a new policy is stopped, and "any one reachable switch stops it" (P112). An application cannot evade a policy (P141). The agent of e was well.

**Class.** packet. It is a relative of `new-policy-with-first-agent-down`. The case belongs in `ovs`.

**Cause.** By the code, `Terms.TakesTransit` is false for a service with no first port. Only the bars at its first switch hold that, and nothing stops the path further on while that switch lacks a bar that `transitBars` wants. So a full table 252 should do the same. That was not run.

**Fix.** While the view does not show every bar that such a service needs, its path is stopped at every hop and not laid again. The simulator showed the case of a full table too.

A wait before the stop would spare a healthy switch. But the view has no date for a policy, and a switch that is cut off from the controllers looks healthy for 90 s.
My (a model's) first form also stopped paths whenever the bars changed their shape and the switch reported the removals first. Old bars now go only once the new are reported.

**Cost.** A policy, a narrower grant or a new link that calls for a new bar loses that application's packets at that switch for a few rounds.

**What is left.** An agent of the sixth release takes no bars, and its services are not stopped, since an upgrade must stop none. It has 3 s to take them once it is upgraded. The changelog says so.

**Tests.** `TestAnyOneSwitchStopsAPathWhoseFirstSwitchTakesNoNewBar`, `TestAChangeInTheShapeOfBarsStopsNoPath` and `TestTheUpgradeOfAnAgentBringsItsBarsAndStopsNoPath` in internal/controller/forwarding, and the case of this name.
