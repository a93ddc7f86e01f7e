# keep-alive-storm

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** Three routers on one LAN sent keep-alives as fast as they could.

**Cause.** Each new nonce was answered at once, and took the partner's place.

**Fix.** A port ignores other agents while its partner's keep-alives are on time, and answers at most eight times between two beats. So an agent that is killed and back within one and a half beats waits that long to be heard.

**Test.** The case `routers/keep-alive-storm`, and `TestAThirdAgentOnAWireCausesNoStormAndTakesNoLink`.
