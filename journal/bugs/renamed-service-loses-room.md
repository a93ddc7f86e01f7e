# renamed-service-loses-room

**Found by** a model, while it mended [swap-by-apply-loses-room](swap-by-apply-loses-room.md).

**How it showed.** A service was removed, and put under another name in the same write. One that waited took its room.

**Cause.** A right to room followed the name, so the customer's traffic came back as the newest order.

**Fix** (another model). Under rules 5, a service that has been granted nothing takes over the right of one that the same write or change removed, if it has that one's first switch, port, VLAN and prefix.

**Test.** `TestANewNameCostsAServiceNoRoom`. The checker's model follows the rule, and `TestCheckerAndViewAgreeOnRightsBeforeAndAfterFinalizing` has renames.

**Cost.** The service still gets a new number, so its packets stop until its new rules are in. A rename over two writes is a new order.
