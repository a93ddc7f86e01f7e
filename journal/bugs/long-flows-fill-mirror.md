# long-flows-fill-mirror

**Found by** a model tester, at 13b75d06.

**How it showed.** Three switches kept changing 600 flows of 4 KB. A mirror with no archive and no watcher passed 1 GiB.

**Cause.** Its feed counted 400 bytes for any difference.

**Fix.** A difference counts as three times its encoded size, if that is more. A watcher of long flows may therefore fall less far behind before it must start again.

**Test.** `TestLongDifferencesCountByTheirLength`, and the case of this name.
