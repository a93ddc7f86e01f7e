# drop-waits-for-repeated-first-rules

**Found by** the last tester of the clients and connectors (a model), by trying to break the fix of the agent's queue in [withdrawal-waits-for-reports](withdrawal-waits-for-reports.md).

**How it showed.** Seven real controllers and four real bridges shared four cores, with 5,000 services each way between two switches. Signals slowed those two bridges to a third (stopped for 30 ms, running for 15).
A cut moved the services onto the link between them, and about 4 s later a new policy was certified. Packets went round the firewall for 12.7 and 18.6 s more, and none had come through it by 35 s.
Without the signals the last such packet was sent after 0.23 s.

**Cause.** The queue left out repeats of label rules only. Each round repeated up to 2,048 turns of first rules, and a bridge had to take every copy before it came to the drops.
Any other hop would have stopped the traffic, but both hops of these paths were first switches with the same backlog.

**Fix** (the same model). Repeats of all rules are left out. A decision that still removes a first rule keeps all the first rules that it sets, so a swap stays whole.
The last packet then missed the firewall after 7.2 and 5.4 s, and in the first of those runs traffic came through it from 11 s on. In the second a log showed at most 7,976 steps queued, for about 5,000 rules.

**What is left.** Decisions keep their order, so the drops still wait for the turns that were decided before them, each once. That slowed bridge took about 0.5 ms for a first rule, so one pass over 5,000 takes 2.5 s.
Letting drops pass other steps would shorten that. It was not built, since `Installer` promises the order of its calls, and nobody was left to check another rule.

**Cost.** One more entry in a map for each queued first rule.

**Tests.** `TestRepeatsOfFirstRulesTakeNoPlaceInTheQueue` in agent/ovs fails without the fix, and `TestASwapKeepsItsRepeatedFirstRule` without its exception for swaps.

**Wrong guess.** A cut and a policy alone were expected to fill the queue. At full speed the bridges kept up.
With two other clusters on the same four cores, the 10,000 services were not all laid in two minutes. Alone that took about 10 s, and the cause was not looked for further.

**Tried since** by the tester of the last fixes (a model), with 2,000 services on real bridges. Two moves onto a repaired link lost none of 56,000 packets. With the first bridge slowed to a third and a policy certified during such a move,
no packet that was sent over 0.2 s later missed the firewall, in two runs. With 8d4d74e some did for 4.5 s, in one run. On that slowed bridge the policy's drops lost packets for about 20 s or more, with either. Swaps of first rules were only read.

**Later.** Drops now [overtake](drop-waits-behind-turns.md).
