# proxy-lends-its-user

**Found by** the builder of the mirror's token (a model), and mended by a tester (a model).

**How it showed.** The manual says to share a mirror through a proxy. If that ran as root, or as the mirror's user, all of its callers read the view with no token.

**Cause.** The mirror asks who owns the connection, and a proxy's connection is the proxy's.

**Fix.** A request with `Forwarded`, `Via`, `X-Forwarded-For` or `X-Real-IP` needs a token, whoever sends it. A caller can only lose by adding one.

**What is left.** A forwarder that adds no header, such as one for bare TCP, cannot be told from its user. The manual says so.

**Test.** `TestAProxyDoesNotLendItsUserToItsCallers`.
