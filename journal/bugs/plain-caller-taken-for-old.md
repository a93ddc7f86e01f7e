# plain-caller-taken-for-old

**Found by** the builder of the protocol's check (a model), and mended by a tester (a model).

**How it showed.** A program that made plain calls with Connect's Go client, with compression off, was refused as a client of protocol 1. And the reply to a barrier no longer said `barrier`, which the released schema had promised to such callers.

**Cause.** The released Go client states no protocol, so it is known by those headers, and every call was judged by them. The field had been taken for one that only the Go client reads.

**Fix.** Only `Ask`, `Prove`, `Catchup`, `Follow` and a `Head` that names an epoch are judged so. The old client checks nothing that it has not polled for first. The field is back.

**Test.** `TestAPlainCallerMayTurnCompressionOff`.
