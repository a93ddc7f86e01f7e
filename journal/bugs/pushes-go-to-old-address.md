# pushes-go-to-old-address

**Found by** the [security review](../security-trial.md) (a model).

**How it shows.** Somebody on the way withholds a datagram, and delivers it after the switch has moved. Rules then go to the old address until the switch next speaks.

**Cause.** A controller remembers four paths of a switch, and pushes by that of the last message.

**Open.** No fix was tried. To refuse all but the newest path would have two holders of one key fetch a cookie for every message.

**Test.** `TestAWithheldDatagramCannotBringBackAPathThatTheClientHasLeft` in internal/net/datagram is expected to fail.
