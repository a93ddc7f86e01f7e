# A forwarder that ran as root opened a mirror to anyone

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A bare TCP forwarder ran as root in front of a mirror. A caller on another host read the view with no token.

**Cause.** The mirror took the owner of the connection's socket for the caller, and knew a proxy only by four headers.

**Fix.** [Every caller needs a token](../mirror-token.md). The look-up in `/proc` and the list of headers are gone.

**Test.** `TestEveryCallerNeedsATokenOfOneOfThePlansReaders` in `internal/mirror`, and `lab/cases/admitted/forwarder-opens-mirror`.
