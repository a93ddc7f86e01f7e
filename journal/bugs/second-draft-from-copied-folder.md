# second-draft-from-copied-folder

**Found by** a model tester of the late fixes, as a relative of [second-draft-ignores-hand-seals](second-draft-ignores-hand-seals.md).

**How it showed.** Two of four survivors that were sealed by hand entered an order, saved a drain with new controllers, and went out of reach. A second order was drafted in a copy of the recovery's folder,
from the same files of the other two and one of a controller that had returned. It was signed with `--force`, and its epoch was fresh without the drain.

**Cause.** A seal by hand knows the recovery's name, and not its order. Neither the copy nor those three controllers held any sign of the first order.

**Fix.** Only the signers see both. Their lists now name each seal that an order rests on, and `--force` does not sign a second lossless order on one of them.
The draft still says that nothing is lost, since it cannot know better. Lists from 13b75d06 name no seals.

**Not chosen.** If all survivors had to consent, one that died after its seal would stop the recovery. A note on the desk would miss a second desk.

**Cost.** To correct an order by hand that anyone has signed, the survivors must be unsealed and sealed again.

**Test.** `TestNoForceSignsASecondLosslessOrderOnTheSameSeal`, and the case of this name.
