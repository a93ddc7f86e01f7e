# A history gave the wrong cause, and an outage that never was

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A drained egress showed as a neighbour's unusable link, and a dead switch as a list of links. A new key booked its switch's services as down, "not back from a recovery".
Causes had names such as `no_backup`. The history of no service did not fail with `client.ErrNotFound`.

**Cause.** The status named the first link in the way, and history repeated that. Rules that are merely in doubt were counted as missing.

**Fix.** The status itself now names the drain, with its reason, or the switch whose links are all down, so every interface has it. `not_back` is `unknown`, after a recovery too. The rest are words.

**Test.** `TestAHistoryGivesTheRealCause` and `TestTheHistoryOfNoServiceIsNotFound` in internal/mirror.

**Cost.** For such a service `switch` and `port` name the drained or dead switch, and no longer a link's end.
