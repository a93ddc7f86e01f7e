# recovery-trusts-old-flows

**Found by** the tester of the operator's tools (a model), on real bridges.

**How it showed.** A fibre was cut after the nightly backup, and a service moved to another path. Then every disk was lost, and the installed rules went on carrying it.
After the recovery, the service's first switch was given the new trust file before the others. Its traffic was turned into the backup's path, and every packet was lost
until the others followed. `trace` said "fresh" and "delivered", and `audit` was clean with nothing unfollowed. With the cut before the backup, no packet was lost.

When the order keeps one controller, the switches find it by themselves, but some do so 15 s after others, as each dials one more controller every 5 s. In two such runs
a lost change of policy had moved the path, and all packets were lost for over 4 s and for 13 s, also with a clean `audit`. A third, with the cut, lost none.

**Cause.** The view keeps the backup's flows and links for a switch until it has booted again and surveyed. The rounds take those flows for reported rules. So the true path
looks broken at its second switch, and the backup's looks ready. `trace` and `audit` doubt only switches that are silent or revoked.

**Fix.** A recovery gives every switch a boot number that it cannot reach by itself, so the view shows which have not reported since. Such a switch is *restored*.

- The rounds hold none of its rules, send it nothing, and route round it. So no path turns into a rule of the backup.
- A path that leads to one is left alone, while the links so far carry it and the roll call has not given the switch up. If it must be mended, it is not dropped for lack of a route.
- Its spare rules are not swept either. They may be the rest of the true path.
- `trace` and `audit` name it among the switches whose flows may not be as reported, and count it as unfollowed.

A boot commits before its survey, and no report says that a survey is complete. Two things cover that gap. The salt of a label takes in the recovery, so a new path seldom finds the backup's
labels ready. And while any switch is still awaited, a path that ends at a missing rule is neither swept nor dropped.

**Test.** In internal/controller/forwarding, `TestARecoveryTurnsNoTrafficIntoTheBackupsRules` brings four switches back in every order, after a lost cut and after a lost policy. Two more tests cover the gap,
and two show that a cut is still mended and a new policy still enforced meanwhile. `TestASwitchIsUnheardUntilItHasBootedAfterARecovery` is in internal/cli/read. On the tester's real bridges no round of packets was lost.

**Cost.** A cut behind a restored switch is not mended until that switch is back or found silent, which takes up to 150 s. Only a cluster that has been recovered does more work in a round: two looks at each switch's boot.

**What is left.** In the gap a repair can still rejoin a path at a rule of the backup, and `trace` and `audit` believe that rule. The survey ends both. Closing that needs a report that the fourth release's agents do not make,
or a recovery that marks each rule in the view, so that every survey reports it again. I built neither.

**Wrong guesses.** I first thought that forgetting the restored switches' rules would do. But the true rules on the switches that were back then look spare, and the sweep takes them.
My first version also left the gap to the salt alone, as it lasts only a few commits. A sweep or a drop in it would have lasted until the last switch was back.
