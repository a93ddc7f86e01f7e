# copies-hide-overload

**Found by** the [second reader](../second-reading-of-delivery.md) of the delivery tests (a model).

**How it showed.** On very slow disks each report was submitted about 2.1 times.

**Cause.** The carrier's window closes when even the quickest report is slow. In a long queue the switches' timers run out, and a report reaches its next carrier just before it is saved. That counted as a quick one,
so the window stayed open. The earlier gateway had a test against this, which went with it.

**Fix.** A report that another lane showed first does not time the queue. While the queue stands above half of the promise, its first copy is not submitted, unless it has a link-down. The second is, so a lane that lets it lapse costs one more wait.

These are from the load of `TestOverloadOfVerySlowDisksKeepsTheRate`, run for 6 s on four seeds. The disks take 1,000 a second.

| | Saved a second, over 2 s | Over 6 s | Submitted for each report |
|---|--:|--:|--:|
| Before | 774 to 801 | 848 to 873 | 1.97 to 2.12 |
| Copies do not time the queue | 795 to 834 | 847 to 898 | 1.86 to 1.99 |
| **And the first is skipped in a long queue** | 777 to 843 | 887 to 912 | 1.60 to 1.69 |
| No copy is ever submitted, which a liar could use | 796 to 852 | 878 to 901 | 1.25 to 1.35 |

The first row is also from before a change to the switch's timer that landed meanwhile. The test itself gives 772, where it gave 780. The first second is slower, at 450 to 610 from 620 to 750.

**A wrong guess.** I took the copies for the cause of the low rate. The last row shows that they cost a few percent. The rate rises with the length of the run, so most of the rest seems to be what is still under way at its end.

**Test.** `TestInAnOverloadCopiesAreNotSubmittedAndDoNotHideTheQueue`.
