# Collections and checkpoints in a national storm

**The problem.** Once [the harness's locks](harness-convoys.md) were gone, most bursts of the hurricane took 130 to 250 ms, and one took 600. Profiles and the disk's counters showed two kinds of background work that grow with the network.

## The collector

With 200,000 services, marking took 20.7% of a controller's CPU: 15 collections in 30 s, at 1.2 s each. The heap was allowed to grow by only a quarter once the view took 768 MiB.
That rule came from [the tenfold network](tenfold.md), whose heap was mostly tables with no pointers. The services' index has since added about three million objects. A national controller with no services also passed that size, 25 s into the storm.

The heap now grows by half at every size, and the second rate is gone. By arithmetic that halves the collections, for about 330 MiB more with services. I did not time it by itself.
Taking the pointers out of the index would save more, but it is spread over a dozen tables, none over a tenth of the objects. It was not tried.

## Whole views, all at once

A checkpoint adds its changes to a file, and the view is written whole when that file is too long. All controllers apply the same blocks, so all reached the limit at the same checkpoint.
In the slow burst the disk took 430 to 620 MB/s for four seconds, against a usual 170, and that checkpoint took 3.1 s against 0.45. The host also withheld up to four cores in just those seconds.
On separate machines each disk would have a seventh of that, but no quorum would have quiet disks.

| Option | |
|---|---|
| A limit for each controller, from 1.3 to 1.8 times the view | **Chosen.** The mean stays about 1.5, so the bytes written and the usual start do too. The slowest start reads a fifth more. |
| A limit of two or three times the view for all | It writes less, but every start is slower, and with services a start already misses its target. Not built. |
| Each checkpoint at another time | With two controllers down, one of the five would then nearly always be writing. Not built. |

A test shows that the first whole writes now fall apart. Later ones can meet by chance. One burst in about six met a whole write before, so three runs cannot show the gain in a p99, and I claim none.
