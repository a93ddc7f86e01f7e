# draft-succeeds-on-old-plan

**Found by** a model, by reading [every command](../commands-that-stand.md), at 17bc9f12. **Area:** operators.

**How it showed.** No case was played. In a test, `plan draft --if-changed` succeeded with no quorum, and while a change that had been sent could still commit.

**Cause.** It compared with an ordinary read, which may be stale.

**Fix.** It confirms the plan linearizably. `plan apply` notes each sending in `sent/`, and the draft fails until that change has committed, been withdrawn or run out. It cannot know what another admin host has sent.

**Test.** `TestADraftFindsNothingToChangeOnlyInAPlanThatStands` in internal/cli/operate.

**Cost.** One more read, and a small file for each `plan apply`.
