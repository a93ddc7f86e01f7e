# The national hurricane on separate machines

## The question

With 8 cores of its own for each controller, and the switches elsewhere, does the datagram transport keep p99 within 500 ms in every 5 s of
`hurricane+no-services+crashes`? And how long does a start take to its first vote?

One 32-core machine cannot say. Its p99 was 4.6 s with 29 cores busy, of which the switches took 10: see [national-failover.md](national-failover.md).
