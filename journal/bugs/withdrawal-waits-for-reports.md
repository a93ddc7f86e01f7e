# withdrawal-waits-for-reports

**Found by** the tester of forwarding (a model), by reading, and then on four real bridges with no fault.

**How it showed.** Many services went from one edge switch to another, and the operators applied a firewall policy. The packets of the last service by name went on round the firewall
after `plan apply` had said "certified". [docs/using/services.md](../../docs/using/services.md) says that such a path is taken away at every hop at once, and that this work never waits.

| Services on the path | The last packet that missed the firewall, on three cores |
|---|---|
| 4,000 | 0.04 and 0.09 s after |
| 10,000 | 1.7, 2.7 and 3.2 s after |
| 20,000 | 4.4 s after |

**Cause.** `changes.withRoom` in internal/controller/forwarding cuts a switch's change off at 4,096 flows, and every round fills it from the start of the plan's order. So each hop is sent the same
4,096 services again and again, and hears of the next only once its reports of those have committed. `clearStrays` takes the rules of removed and moved services in a fixed order too.

**Fix.** A round gathers all of a switch's urgent work, and sends one page of it, which the tick and the switch pick. So the rounds go through it all whatever has been reported, and a path's hops mostly start at different pages.
The pages are odd in number, as controllers that are behind decide only every second or fourth round. A change still has at most 4,096 flows, since released agents bound a message.

With 10,000 services, on two cores of a busy machine, the last packet missed the firewall 0.25, 0.29, 0.43, 0.58 and 2.26 s after "certified". Without the fix it was 5.6 and 7.9 s there.
I did not find where the slow run's time went. The seven controllers and four bridges shared those cores.

**Test.** `TestWithdrawingManyPathsWaitsForNoReport` in that package, also with skipped rounds and with moved services. All three fail without the fix.

**Cost.** A switch that has over 4,096 rules to lose and does not act gets another change in every round, where it got the same one every 200 ms.

**Tried, and undone.** An agent queues up to 256 changes for a slow bridge, and the finder once saw a withdrawal wait behind them. I bounded that queue by 16,384 rules, dropping the oldest.
Three runs then took 2.5 to 2.9 s, probably because pages that the bridge had not yet had were dropped for repeats of others.

**The agent's queue, since.** A real bridge on four cores took about 110 ms for 4,096 label rules, and a round is 40 ms. With the driver alone, and that change given to it 256 times at 20 ms, a drop that followed took effect after 28 s.
The driver now leaves out each label rule's step that equals the last one queued for that rule, and the drop took 0.2 s. The order of the rest is kept. This was not measured under real controllers.
`TestRepeatsTakeNoPlaceInTheQueue` in agent/ovs fails without it. Repeats of first rules were still queued: see [drop-waits-for-repeated-first-rules](drop-waits-for-repeated-first-rules.md).

**Tried since** by the tester of labels (a model): in one run with 10,000 services on real bridges, the last packet to miss the firewall was sent 0.29 s after the policy was certified.
