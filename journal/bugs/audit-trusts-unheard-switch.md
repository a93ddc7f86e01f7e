# audit-trusts-unheard-switch

**Superseded** as to the first 90 s: see [silent-cut-not-relayed](silent-cut-not-relayed.md).

**Found by** the tester of the fixes to links and gates (a model), on real bridges.

**How it showed.** A switch was revoked, and then given a flow round the firewall. All 20 packets took it. `audit` was clean with nothing unfollowed, and `trace` showed the way through
the firewall. The same happened with a switch that had lost the management network, while `cairnctl switch` called it silent.

**Cause.** Both commands took a switch's last reported flows for its present ones. Its links stay up, since its agent still answers its neighbours, so nothing else cast doubt on it.

**Fix.** Audit counts each silent switch as unfollowed, and each revoked one that has a link up to an unrevoked one. Both commands name them (`unheard_switches` in JSON).

**Test.** `TestARevokedSwitchIsUnfollowedUntilItsLinksAreDown` and `TestASilentSwitchIsUnheard` in internal/cli/read.

**Cost.** A network with a dead switch, or one that is planned and not yet installed, has a count above 0. The exit status is as before. For the first 90 s of a silence nothing shows it.

**Wrong turns.** Counting every revoked switch is simpler, but none ever leaves the plan, so the count would never be 0 again.
