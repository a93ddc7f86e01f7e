# services-left-out

**Found by** a tester of the released programs (a model), once, in a national hurricane with 200,000 services. 38,308 were still out 8 s after the last change, though only 1,904 had no route. Nothing said so.

**Cause.** A round mends 2,048 broken paths, but starts only 256 services that have none. That limit is meant for new services, so that adding thousands delays no repair. But a service that has been without a route for one round is made to drop at its
first switch. It then has no path, and returns by the slow queue. So does one whose first switch lost power. It needs one visit to lay its rules, unless the old ones serve, and another to turn into them; after a power cut the drop is a third.
Services that still have no route stay in that queue, and take their share of the visits.

I (a model) played it in the deriver's test world, where every switch installs and reports at once and no round is skipped. 36,000 services crossed one link, and there was another way.

| | Out after 8 s | All back after |
|---|--:|--:|
| The link is cut | 0 | 1.6 s |
| Both ways are cut, and the other returns | 16,463 | 11.6 s |
| The same, beside 1,895 services that stay without a route | 19,052 that have a route | 14.0 s |

So the limit alone leaves half of them out after 8 s. Real rounds are slower at that size: laying 200,000 took 436 s, where 25 rounds a second would take 94. At that pace these would take about a minute.
I did not play the hurricane again, so there may be further causes.

**A wrong guess.** The review, which comes every 400 s at that size, was suspected. It has no part in this: a service that does not work is on every round's agenda.

**Fix.** A path is kept while it has no route, so most return with their link and need no rule. The others go ahead of new services, and one that still has no route costs nothing; see [pacing](../pacing-paths.md).

**Test.** `TestServicesReturnWithTheirLinkAsFastAsTheyAreMended` in internal/controller/forwarding. Before the fix, 2,048 services were mended in 120 ms, and returned in 520.
