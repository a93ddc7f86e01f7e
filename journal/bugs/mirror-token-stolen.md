# A token that was sent to one mirror opened all

**Found by** the project's own notes, which admitted it.

**How it showed.** A client sent its token to whatever listened at the mirror's address. That token then opened any mirror of the cluster for 15 minutes, and one of `cairnctl token` for 30 days.

**Cause.** A token named no mirror.

**Fix.** It names an [audience](../mirror-token.md). What is left is [false-mirror-relays-challenge](false-mirror-relays-challenge.md).

**Test.** `TestWhatAClientSendsToAFalseMirrorOpensNoTrueOne`, `TestAFalseMirrorCannotAskForALastingToken` and `TestEveryCallerNeedsATokenOfOneOfThePlansReaders` in `internal/mirror`.
