# removed-key-admitted-again

**Found by** a tester (a model), on real controllers.

**How it showed.** A removed operator's key and a removed on-call key were added again from their old cards, with no objection. They signed a change and drained a link.

**Cause.** The plan kept no list of removed keys, as it does for switches, controllers and applications.

**Fix.** A change that removes such a key says `for_good`. The key then stays in the plan with no role, and no change can list it again. The flag is in the change, so stored blocks give their old roots.
The record is of a kind that older readers load.

**Cost.** Whoever was removed by mistake needs a new key. A program of 13b75d06 cannot sign or replay such a change.

**What is left.** Keys that an earlier release removed are not remembered.

**Test.** `TestARemovedKeyIsNeverListedAgain`, and the case of this name.
