# slow-disk-alert-fires-early

**Found by** the tester of the clients and the console (a model), by reading. Nobody has shown it on a real Prometheus.

**How it would show.** `CairnSlowDisk` is for a p99 of syncs over 25 ms. A disk that always takes 17 ms would raise it.

**Cause.** The histogram had bounds at 16 and 32 ms, and Prometheus spreads a bucket's samples evenly over it. So that disk's p99 came out at 31.8 ms.

**Fix.** A bound at 25 ms. It costs one series, and the others are kept for those who chart them.

**Test.** `TestTheManualAndTheAlertsNameTheMetricsThatAreServed` now wants a bound at the limit of every alert on a quantile.
