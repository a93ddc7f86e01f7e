# new-policy-with-first-agent-down

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** The agent of a service's first switch was killed, and a firewall policy was then certified. All 20 packets still missed the firewall 20 s later,
through two switches whose agents ran. `audit` reported a black hole and no bypass.

**Cause.** An evading path was stopped by one write: a drop at its first switch. The other rules were on the path, so no sweep took them.

**Fix.** `withdraw` removes every label rule of the service at once, beside that drop, and is not held to the round's limit on mends.
Reading for the same mistake gave four more:

- The sweep kept whatever an old first rule led to. So a service that was removed or moved went on for ever if its old first switch was deaf.
- No sweep ran while a repair was under way. A first switch that had turned its door and never said so kept its whole old path.
- Labels are named after what a rule does, counted from the path's end. So the path under the new policy gave the stretch after the
  firewall the very labels that the deaf switch still pushed, which would have opened the bypass again. Ranks now start from a floor that differs with the policy.
- A path that still delivers at a service's former last switch is now judged by the policy for that switch.

`audit` now looks beyond a link that is down, and counts a bypass there as unfollowed.

**Test.** `TestAnyOneSwitchOfAPathEnforcesANewPolicy` and `TestANewPolicyStopsAtOnceWhatNoPathShows` in internal/controller/forwarding,
and `TestAuditSaysWhatALinkThatIsDownMayHide` in internal/state/trace. Each fails on the code before.

**Cost.** A new policy sends a change to every hop of each path that it stops. Where nothing was seen to evade, this fix still left the old path until its
sweep; [policy-waits-for-sweep](policy-waits-for-sweep.md) ends that.

**Tried, and wrong guesses.** Putting the policy into the label would make every stale rule known at a glance. It was not built: the upgrade would have
torn down every path, and it would not cover a switch that loses its role.
