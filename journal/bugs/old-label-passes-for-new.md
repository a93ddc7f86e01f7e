# old-label-passes-for-new

**Found by** the fixer of [policy-waits-for-sweep](policy-waits-for-sweep.md) (a model), by arithmetic. The last tester (a model) showed it in the deriver's test world. It has not been seen on real bridges.

**How it showed.** One change gave a service another first switch, and the old one's region a firewall policy. The old path's first and last switches were out of reach, and its middle
switch missed two rounds. The 72nd new first switch that was tried left the middle rule in place, so the old switch's packets missed the firewall until the sweep.

**Cause.** The rule is off the path and fits the new ends' policy, so only its salt tells it from part of a detour that is being laid. The salt is 9 bits of a hash of the ends, and a
rule may have any of six values. So 6 old rules in 512 pass for new ones.

**Test.** `TestANewPolicyStopsAnOldPathWhateverTheNewEnds` in internal/controller/forwarding. It also checks that the sweep ends the bypass.

**Considered, and not built.** Removing every spare rule while there is an old first rule would also remove each detour, so the service could not be mended until the old switch was back.
Fewer tries for a label would make the bug rarer, and no more. An exact answer needs the ends, or a count of their changes, in every rule, which is a new form of rule.

**Open.**
