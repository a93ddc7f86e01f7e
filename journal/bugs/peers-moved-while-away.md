# peers-moved-while-away

**Found by** the model testers who drew up the list of bugs of 13b75d06.

**How it showed.** All six peers of c1 got new addresses while it was down. They connected to it when it returned, but it did not catch up.

**Cause.** News went only to a controller that asked, or that took its caller for a stranger. c1 asked at the old addresses.

**Fix.** A controller meets each peer that it lacks a connection to, once a second, and tells it the news. See [meetings](../meetings.md).

**Test.** `TestAControllerThatCanCallNobodyHearsOfAnEpochFromACaller` in internal/controller; `lab/cases/core/peers-moved-while-away`.
