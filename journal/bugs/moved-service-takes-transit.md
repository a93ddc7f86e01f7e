# An application that moves its service takes passing packets round the firewall

**Found by** a tester (a model) of the fix of [application-takes-transit](application-takes-transit.md), at 77c65aec.

**How it showed.** The operators' flow sends west's packets to m, on their way to the firewall. An application has a service with no ports from m to e, and its bar stops those packets.
It then puts the service again, with a last switch x in m's own region. In two runs of five such moves, 98 and 74 of 8,000 of west's packets came to e's host with no firewall, about 35 ms for each move. That takes no fault.
While x's table was full, 20 of 20 still did so 10 s after the move, in both runs. `audit` then names the bypass, while `service status` says that the first switch has no rule.

**Control.** With x in e's region, no packet came in either part, in one run.

**The promise that it breaks.** An application cannot evade a policy (P141), and "cannot take packets that your own flows send over a link round their firewall" (CHANGELOG.md).

**Class.** packet. The case belongs in `ovs`.

**Cause.** By the code, `transitBars` goes by the planned services alone, so the bar goes in the round of the write. `heirOf` keeps the old path until the new one is ready, since `heir.role == s.role`: neither has a policy. It does not ask whether the old path undercuts one.
`guarded.bars` also goes by the planned services' owners, and `sameTenant` does not compare owners. So an heir of another owner should open a tenant's bars to the old path in the same way. That was not run.

**Fix.** A path stays for an heir with another last switch only if both have one owner, and the heir is barred from passing packets wherever the old service was. A removed service's owner is read from its number and its tombstone. The simulator showed the second case too.

**Cost.** Any other such move loses packets until the new path is laid.

**Tests.** `TestAMovedServiceLeavesNoPathThatItsBarsNoLongerCover` and `TestOnlyAnOwnersOwnPathStaysWhileAnotherLastSwitchIsAwaited` in internal/controller/forwarding, and the case of this name.
