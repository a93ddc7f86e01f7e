# new-switch-sees-hashes

**Found by** a model, while it fixed [new-switch-reads-tags](new-switch-reads-tags.md).

**How it showed.** A switch that has never booted is proved that it has no stream. That proof has another switch's stream, with its running hash, and the hash of that switch's ports and flows.
If that switch has just one tag, and the key's holder can guess all its other records with their counters and dates, a search of 2^48 hashes for each such guess finds the tag. Two unknown tags take 2^96. Nobody has run that search.

**Class.** isolation.

**Cause.** A proof of absence is the page where the key would lie. Once a switch has booted, the hashes in its proofs each cover another's whole stream, whose nonce it does not know.

**Fix.** Under rules 4 every enrolled switch has a stream, which fills a page. The move to those rules writes an empty one for each switch that has none, and so does an enrolment. No flow has a tag before then.
So a proof shows the asker's own page, and beside it only hashes of whole switches. The founding root stays as it was, since the rules move in the first block.

**A relative.** A recovery set each stream's nonce and running hash to zero. Until that switch booted again, its hash covered nothing secret but the tags. Under rules 4 the running hash now becomes a hash of the former stream.

| Not built | Why |
|---|---|
| Prove only the enrolment until the first boot | Agents of the last release refuse a record that does not prove the stream. |
| Prove absence at the branch where the key leaves the tree | That branch's children are the other switch's stream and its flows, so the same hash shows. |
| A random entry among each switch's flows | Every driver would have to remember it. |

**Cost.** The first block writes 512 bytes for each switch, which its boot would have written anyway.

**Test.** `TestASwitchThatHasNeverBootedIsShownNoOthersStream` and `TestAfterARecoveryTheHashOfASwitchStillCoversItsNonce` in internal/state/receipt.
