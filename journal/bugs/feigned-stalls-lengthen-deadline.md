# feigned-stalls-lengthen-deadline

It came with the allowance for stalls in [quicker-failover](../quicker-failover.md), and was never released.

**How it showed.** Two liars each kept quiet towards one voter for 120 ms, and one honest host stalled for 80. For the next 3 s that voter gave every leader 200 ms, and its complaint was needed. The liars then led in turn.

| Longest wait in the simulator, one seed, ms | Reference | National |
|---|--:|--:|
| Before the allowance (83f524e4) | 244 | 504 |
| With it | 500 | 620 |

**Cause.** The allowance went by f+1 peers, so with liars it followed the worst single honest host. And each leader got it anew.

**Fix.** It goes by f+2 peers, and a leader has none until its term is as old as the longest allowance. Liars can still use the stalls of two honest hosts, or of a site's links, but a report pays for that once: up to 125 ms.

**Test.** `TestFeignedStallsBuyLyingLeadersLittleTime` in lab/sim. Its longest wait fell from 497 ms to 167 with one honest stall, and from 489 to 364 with two.
