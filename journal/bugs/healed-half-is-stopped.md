# One of a diverse pair is stopped just after its path has healed

**Found by** the lab's judge, written by a model, on 1 of 100 random networks. It is in the new deriver, which no controller runs yet.

**How it showed.** Both paths of a pair were down. The only way for one crossed the other's, so the other was told to give its path up. Its link came back before its switches took that step, and the step stopped a path that worked.

**Class.** lost packets.

**Cause.** The two may never share a risk, so a broken path must be stopped before its partner takes its ways. The link can return at any moment before the step lands.

**Open.** No order of steps avoids it. Waiting before the step would make it rarer, and keep both down for that long. The service is laid again once the link's return is reported.

**Test.** `TestOneOfAPairThatHealsWhileItMakesRoomKeepsItsPath`, which is expected to fail.
