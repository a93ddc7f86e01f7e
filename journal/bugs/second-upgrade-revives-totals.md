# A second upgrade brings back the first one's totals

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** An upgraded agent counted 294 packets, went back to 17bc9f12, and was upgraded again in the same boot. The scrapes gave 294, 0, 50 and 294, which Prometheus adds up to 588 of the 350 that were sent. With the file of totals removed on the way back, the last scrape gave 0.

**Cause.** `File.load` takes any file of this boot for the last run's. The old agent leaves it, and so do the manual's commands for going back.

No fix was tried. Those commands could remove the file, or it could be passed over when the state file has no serial.

**Fix.** The file names the run that wrote it, by the serial in the state file, and is used only by the next: `TestWithNoBooksOfTheLastRunTheCountersStartFromZero`.

**Test.** `lab/cases/answers/second-upgrade-revives-totals`.
