# mirror-token-stolen

It is open. The project's own notes admitted it, and a model wrote this page.

**How it shows.** A client sends its token to whatever listens at the mirror's address. That token then opens any mirror of the cluster for 15 minutes.

**Cause.** It is a [bearer's token in plain HTTP](../mirror-token.md), and a mirror has no key that callers know.

**A fix to try.** Have the mirror prove a key first, and bind each token to that connection.

**Test.** `TestWhatAClientSendsToAFalseMirrorOpensNoTrueOne` in internal/mirror.
