# burst-on-busy-cores-misses-promise

**Found by** a model that compared each test with its earlier forms; see [restored-tests](../restored-tests.md).

**How it showed.** In the simulator, a burst on nearly full cores gives the run a p99 of 1,104 ms, and of 2,058 ms if two controllers crash in it. The test judged only the time from 4 s after the burst, and CI left out the crashes.

**Cause.** Not traced. Part of it is the work of the burst itself on those slow cores, which no protocol removes.

**Open.**

**Test.** `TestLateReportsDoNotFeedAnOverload`.

**Traced, and halved,** in [quiet-crowds](../quiet-crowds.md): 600 to 690 ms on eleven seeds of twelve and 970 on one, and 880 to 1,130 with the crashes. With no copies at all, on an earlier build, eight seeds gave 506 to 620 ms, and 692 to 1,020.
So the work of the burst on those cores is over the promise by itself.
