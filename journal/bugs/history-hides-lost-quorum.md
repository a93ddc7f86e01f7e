# history-hides-lost-quorum

**Found by** a tester (a model) who wrote none of the code, on real bridges.

**How it showed.** Three controllers crashed for 40 s, and the service was dead for 38 of them. Its history called that time protected, and had 696 ms as down or unknown.

**Cause.** That of [empty-blocks-delay-writes](empty-blocks-delay-writes.md). The leader went on dating empty cuts with no quorum, and they all became versions afterwards. The history in internal/mirror finds an outage by the gap between two versions' dates, and there was none.

**Fix.** The same: a leader in internal/replica/lanes signs no empty cut while its last waits for a quorum.

**Left.** A leader of the eighth release, or one that lies, can still fill an outage with dated blocks. That is by reading.

**Test.** `lab/cases/answers/history-hides-lost-quorum`, and the tests of that fix.
