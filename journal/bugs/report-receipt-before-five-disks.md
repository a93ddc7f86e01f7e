# report-receipt-before-five-disks

**Found by** the model that gave the client [one test of saved](../one-test-of-saved.md), by reading. It has not been shown on real processes.

**How it would show.** A lying home gives a receipt under a true certificate that fewer than five have stored. The agent tells its driver that the change is certified. After a power cut of all, three controllers that return may lack it.

**Cause.** `Machine.receiveRecord` takes one controller's record under any true certificate. Only honest controllers wait for five disks.

**Open.** No fix was tried. A receipt would need the word of f+1 controllers, where it now takes one datagram from one.

**Test.** `TestOneControllersRecordCertifiesNoChange` in internal/switches/reporter is expected to fail. It shows that one word is enough, and plays no power cut.
