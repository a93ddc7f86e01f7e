# pushes-go-to-old-address

**Found by** the [security review](../security-trial.md) (a model).

**How it shows.** Somebody on the way withholds a datagram, and delivers it after the switch has moved. Rules then go to the old address until the switch next speaks.

**Cause.** A controller remembered four paths of a switch, and pushes by that of the last message.

**Fix.** It remembers one. An older cookie draws a new one, which only a client that is really there can use.

**Cost.** Two holders of one key lose a round trip whenever they take turns, and then only the last message is sent again at once.

**Test.** `TestAWithheldDatagramCannotBringBackAPathThatTheClientHasLeft` and `TestTwoHoldersOfAKeyAreEachHeardWithinARoundTrip` in internal/net/datagram.
