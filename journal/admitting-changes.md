# Rules for new changes that stored blocks need not meet

"What remains" is superseded by [changes that expire](changes-that-expire.md).

**Problem.** Every guard on a change lived in `cairnctl`, because the cluster must replay old blocks to their old roots
([operator-slips.md](operator-slips.md)). But a check in the client can be raced, and another program can skip it.

**Decision.** What a change does is frozen: `Plan.Apply` is as it was released. New rules may only refuse, and only while a block is made. The one exception is
a new field of the edit, which no stored change has: see [old-label-passes-for-new](bugs/old-label-passes-for-new.md).

| Where | What it checks | Who runs it |
|---|---|---|
| `Apply` | nothing new | replays, mirrors, local copies |
| `VerifyChange` | unknown fields, unassigned characters | all who check signatures |
| `Admit` | a drain's length, drains cut short, a service moved under its old number, the plan that the sender judged on | `derive.Block` at the block's time; the API and the homes at their newest time |

A block that comes whole with no certificate gets the same verdict as one derived from a cut. A certified one skips `Admit`, as it skips
signatures: an earlier release may have locked it just before the upgrade.

| Option | Why not |
|---|---|
| Keep the drain on both ports, or cut a long one to 30 days | Changes roots. Released readers with a local copy outlive the controllers' upgrade, and would fail. |
| A rule that starts at a version or format | The same for those readers, and two rule sets for ever. |
| Put the time into `VerifyChange` | Its verdicts are reused for any view with the same plan, and a failure under the same plan is an offence. Honest homes would be blamed as time passed. |
| Put it into `Screen` | That runs on the loop for each version, and applying a large change takes up to half a second. |
| Name the drains inside the edit | Released readers refuse an edit with an unknown field. They skip one in `PlanChange`, which is signed too. |

**What remains.** `Signed.Judged` is not signed, since the operators sign long before it is known. A lying controller that has been
given a signed change can strip it, as it can submit that change at any later time. A link can also fail just after the last look.

That does not bring back [drain-dropped-by-rewire](bugs/drain-dropped-by-rewire.md) or [forced-draft-ends-later-drain](bugs/forced-draft-ends-later-drain.md). `Admit` holds the drains that a change would end
against `PlanChange.ends`, which is signed, whether or not `Judged` is set. On seven real controllers, one handed in both kinds of change with no condition (`--submit`), and each was refused; with the drain
ended, the first committed. A removal of a link, handed in so after its switch's other link had been drained, did commit. So a liar gains what `apply --force` gives any holder of the file, and no more.
To deny it that, the signed change would have to demand a reader's signature over the judged plan. That was not built: a signed change could then no longer be handed in as it is.

**Checked.** A cluster of the released programs stored a drain dropped by a rewiring and a drain of 10,000 years, and was killed. The new
programs opened it with no error, and showed the same three changes.
