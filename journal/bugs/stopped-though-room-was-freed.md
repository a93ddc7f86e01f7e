# stopped-though-room-was-freed

**Found by** a model, by the forecast's test against the controllers' code.

**How it showed.** Three services were stopped in one round, where the first made room for the other two.

**Cause.** Each overbooked link chose its own victims, in an order that followed the clock.

**Fix** (a model). A round gathers all links' victims, and spares by rank those that fit once the others have gone.

**Test.** `TestNoServiceIsStoppedThatFitsOnceAnotherHasLeftADifferentLink`.

**Cost.** One more pass over the users of those links, in a round that stops a service.
