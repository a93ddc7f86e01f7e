# challenged-call-loses-body

**Found by** a model that ran the older cases again.

**How it showed.** On a starved machine, `cairnctl watch` ended at once with "ContentLength=5 with Body length 0". It showed in one of two runs of `clients/watch-ended-by-flows`.

**Cause.** A mirror refuses a first call with its challenge, and `signing` sends it again. Connect's `GetBody` rewinds the very reader that the first try may still be sending, so that try can take the second one's bytes.

**Fix.** The message is read once, and each try has a reader of its own.

**Test.** `TestACallThatAMirrorChallengedIsSentAgainWhole`.
