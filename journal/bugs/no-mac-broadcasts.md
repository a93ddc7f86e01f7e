# no-mac-broadcasts

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A service with a `to_port` and no `to_mac` counted as carrying, but the router on that port forwarded none of its frames.

**Cause.** The last rule falls back to broadcast, and nothing said so.

**Fix.** On a real bridge such a service counts as down, with that reason, and `audit` counts it as unfollowed. Its frames are still broadcast. To refuse it would have left those that exist already as they were.

**Test.** The case `ovs/no-mac-broadcasts`, and `TestABroadcastIsNoDelivery`, `TestAServiceIsDownWhileAPortThatIsNoLinkLosesItsPackets`.
