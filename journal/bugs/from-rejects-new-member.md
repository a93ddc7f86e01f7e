# from-rejects-new-member

**Found by** a tester (a model), as a lead.

**How it showed.** `--from c8` said that the cluster has no such controller, under a trust file from before c8 joined.

**Cause.** A read from one controller never asked the others, so it could not learn of a change.

**Fix.** The rule of [linearizable-after-member-change](linearizable-after-member-change.md) covers it, and a member that has moved too.
`Client.Controller` uses it for an unknown name.

**Test.** `TestFromFindsAMemberThatTheTrustFileLacks` in client.

**Cost.** A read from one controller that fails polls the rest once for each try.
