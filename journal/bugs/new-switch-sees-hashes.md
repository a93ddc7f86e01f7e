# new-switch-sees-hashes

**Found by** a model, while it fixed [new-switch-reads-tags](new-switch-reads-tags.md).

**How it shows.** A switch that has never booted is proved that it has no stream. That proof has another switch's stream, with its running hash, and the hash of that switch's ports and flows.
If that switch has just one tag, and the key's holder can guess all its other records with their counters and dates, a search of 2^48 hashes for each such guess finds the tag. Two unknown tags take 2^96. Nobody has run that search.

**Class.** isolation.

**Cause.** A proof of absence is the page where the key would lie. Once a switch has booted, the hashes in its proofs each cover another's whole stream, whose nonce it does not know.

**Open.** An agent needs this proof to claim its first boot. Two fixes were thought through, and neither was built.

| Fix | Price |
|---|---|
| Give a switch a padded stream when it is enrolled | It changes what a block does, and the founding root. Finalizing would write one for each switch that has never booted. |
| Prove only the enrolment until the first boot | Every record proves the stream today, and agents of the last release refuse one that does not. |

**Test.** `TestASwitchThatHasNeverBootedIsShownNoOthersStream` in internal/state/receipt, which is expected to fail.
