# copies-hide-overload

**Found by** the [second reader](../second-reading-of-delivery.md) of the delivery tests (a model).

**How it showed.** On very slow disks each report was submitted about 2.1 times.

**Cause.** The carrier's window closes when even the quickest report is slow. In a long queue the switches' timers run out, and a report reaches its next carrier just before it is saved. That counted as a quick one,
so the window stayed open. The earlier gateway had a test against this, which went with it.

**Fix.** A report that another lane showed first does not time the queue. While the queue stands above half of the promise, its first copy is not submitted, unless it has a link-down. The second is, so a lane that lets it lapse costs one more wait.

These are from the load of `TestOverloadOfVerySlowDisksKeepsTheRate`, run for 6 s on four seeds. The disks take 1,000 a second.

| | Saved a second, over 2 s | Over 6 s | Submitted for each report |
|---|--:|--:|--:|
| Without the fix | 770 to 796 | 844 to 891 | 2.07 to 2.35 |
| **With it** | 772 to 829 | 841 to 907 | 1.65 to 1.81 |
| Only: copies do not time the queue | 795 to 834 | 847 to 898 | 1.86 to 1.99 |
| No copy is ever submitted, which a liar could use | 796 to 852 | 878 to 901 | 1.25 to 1.35 |

The last two rows are from before [another fix](receipts-one-by-one-double-wait.md), when the second row was 777 to 843, 887 to 912, and 1.60 to 1.69.
So a quarter less is submitted, and the rate is the same within the spread of seeds. The test itself gives 772, and 770 without the fix.

**A wrong guess.** I took the copies for the cause of the low rate. The last row shows that they cost a few percent. The rate rises with the length of the run, so most of the rest seems to be what is still under way at its end.

**Test.** `TestInAnOverloadCopiesAreNotSubmittedAndDoNotHideTheQueue`.
