# Changes that expire, need a reader, and can be withdrawn

**Problem.** A signed change was a bearer token with no end: see [refused-change-commits-later](bugs/refused-change-commits-later.md). This supersedes "What remains" in [admitting-changes](admitting-changes.md),
and the paragraph on expiry in [stated-limits](stated-limits.md).

**Decision.** Three rules, all in `Plan.Admit` or `VerifyChange`. A replay runs neither, so stored blocks are judged as before, and none of this needs the rules' version.

| Rule | Why this form |
|---|---|
| `plan draft` puts a signed time in the change, a day ahead by default. It is held against the block's time. | A cluster that commits has a block time, and one that does not commits no change. |
| A change with such a time also needs a reader's signature over its digest, the judged plan and a time two minutes ahead. `Client.SubmitChange` adds it. | Expiry alone leaves the liar a day. The short life matters when `apply` has sent the change and timed out: every controller then holds a signed copy. |
| One operator signs a withdrawal of one digest. It binds only if that operator is still one after the change. | Otherwise a rogue operator could veto their own removal. Rogues who withdraw everything else are removed first, in one change. |

**Options that lost.**

| Option | Why not |
|---|---|
| Withdraw by any empty change of the operators, as the manual said | It takes k signatures, at the moment when one person has seen the slip. If one operator could move the plan's mark, that would void the pending removal of that operator too. |
| Demand the reader of every change, with or without a time | Files that are signed and waiting at the upgrade would die, and so would each program that builds its own changes. The signers are told of a change that never expires. |
| Have the API's controller vouch that a reader called it | That is one controller's word again. |
| Sign the withdrawal over the newest plan, as a drain is | An operator's machine need have no connection. So the signature covers only the change, and any reader wraps it. |
| Let `--submit` take any change of the access list | `apply` refuses to remove its own key, so that would have left one refused change committable. It takes only new readers, and a promise that is no shorter: the two cases in which no reader can help. |

**A wrong first try.** The check that a withdrawal has no on-call signature sat in `Change.Edit`. But `Plan.After` caches its result by the body's digest, and signatures are outside the body. One controller would have
taken a copy that another refused, by what each had seen before. It is now in `verifySigners`, which no cache covers.

**Cost.** About 110 bytes in a change, one more signature to check, and one more read in `plan apply`. The plan's head holds at most 16 withdrawals for each operator, of about 75 bytes each.
