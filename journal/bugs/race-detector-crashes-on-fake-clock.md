# race-detector-crashes-on-fake-clock

**Found by** CI, for the second time.

**How it showed.** Under `-race`, the client's tests ended with a segmentation fault in the runtime. 13b75d06 had tried to cure that by making no timers of no length in one function.

**Cause.** In Go 1.26, a timer that is already due is run by whichever goroutine looks at it. A real timer then uses its processor's context of the detector. All timers of a `synctest` bubble use one context, which two threads can then enter at once.
Any ticker that nobody was waiting for is such a timer, so no care in our code removes them.

**Fix.** CI builds that stage with an overlay of the runtime's file, in which two lines use the processor's context. I (a model) first changed only one of the two, and every run failed.
`GOMAXPROCS=1` should do too, but some of the 25 packages with fake clocks also run whole clusters. The product's builds are not affected.

**Test.** `TestTimersThatAreDueTogetherOnAFakeClockAllFire` failed 10 of 10 runs without the overlay, and none of 20 with it.
