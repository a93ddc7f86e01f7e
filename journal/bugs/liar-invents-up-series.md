# liar-invents-up-series

**Found by** the reviewer of the alerts (a model), with a real Prometheus.

**How it showed.** One controller served twenty series named `up`. The rules took the cluster for 27 members, paged for a lost quorum, and hid a drain's end.

**Cause.** `count(up)` was the one term that was not first cut down to one value for each instance.

**Fix.** It is now, and so is every rule about a single instance. Those could be made to fail for everybody, by two series that differ only in a label that the rule sets.

The same review found three more:

- `CairnSlowCommits` compared the promise with a quantile from fixed buckets, so a promise of 800 ms paged at 550 ms, and one of 10 s never did. Controllers
  now count their late commits against the promise itself.
- It took the median of the controllers that had commits, which in a quiet network may be the liars. It now needs more than f. Counting an idle controller as fast
  would have kept the median, and let idle ones outvote the slow.
- Nothing fired for a mirror that had stopped. `CairnMirrorDown` does.

**Cost.** The page for slow commits now also fires if only f+1 controllers are slow. The new rules need the new controllers' counter.

**Tests.** The last three of `deploy/alerts_test.yml`.
