# second-turn-finds-rules-swept

**Found by** the tester of the last fixes (a model), by trying to break the fix of [late-turn-finds-rules-swept](late-turn-finds-rules-swept.md), of which it is a remainder.

**How it showed.** Seven real controllers and four bridges carried 200 services, with `keep_alive_ms` at 2,500 so that a stall took no link down. The fork's agent was stopped four times for 3 s, with 0.1 s between.
Of 22,000 packets, four changes of cost lost 0, 64, 210 and 422, and two drains 1,787 and 1,914. A single stop of 3 or 8 s lost none. No packet missed a firewall.
Before that fix the same stops lost 4,950 and 6,199 in two changes of cost and 19,827 in a drain, but that run had two cores and these had four.

**Cause.** During the first stall the colour changes, so the fork is sent a turn in each. The bridges' flow monitors showed the rest: the fork takes the first turn and reports it, so the path is on its route and no detour is awaited.
The sweep removes the other colour's rules. The fork then takes the second turn, which leads to them, and drops until it has taken the repair.

**At first no fix was built.** The view does not know which turns are still on their way. Another model weighed two:

- Keeping a path's twin in the other colour would cover this case, but could double the rules, as nothing says when the twin may go.
- Sending no second turn while the first colour's detour stands whole. Those rules may have a removal on its way from an earlier sweep, which is the race that colours were brought in to end.

**Fix.** A rule goes only once each switch that could turn into it has [acknowledged](../acknowledged-sweeps.md) the last time at which that could be decided. An agent also skips a turn whose rule has changed since. `TestNoStallOfASwitchLosesAPacket` stalls all switches at random.

**Test.** `TestASwitchThatStallsBetweenTwoLateTurnsLosesNoPacket` in internal/controller/forwarding.
