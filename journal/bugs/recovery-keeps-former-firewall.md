# recovery-keeps-former-firewall

**Found by** the tester of fences and forwarding (a model), by reading the fix for [recovery-trusts-old-flows](recovery-trusts-old-flows.md), and then on real bridges.

**How it showed.** After a recovery, every agent had followed but that of a service's firewall. The operators made that switch a core switch. Both ends of the path listened, and
a second firewall was in reach. Yet the packets went on through the former firewall, and so met none, for about 80 s, until the roll call gave it up.

**Cause.** The rounds hold no rule of a restored switch. So they do not see that it clears the stage without the role, and the rules before and after it are lawful each by itself.
`awaits` then leaves the path alone. If there is no other route, `mend` does not drop the packets either, since the path leads out of sight.

**Open.** `TestAPathLeavesAFormerFirewallThatIsNotBackFromARecovery` in internal/controller/forwarding shows it.
