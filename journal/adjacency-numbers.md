# Numbering links, and the seed of the tags

## The problem

A header lists numbers, and an old header may be sent at any later time. So a number must never come to mean something else, and an agent must be able to prove its own. Stored views have no numbers.

## Numbers

With no record, a switch's numbers follow from its wiring. Under rules 4, a change of the wiring writes a record only if the numbers would otherwise differ. Nothing migrates, and founding `national` writes no record.
Bundles and lone links are numbered first, so a leg there has the size 12 at the median and 30 at most, of the 78 that fit.

| What is a bundle? | Verdict |
|---|---|
| The parallel links of one duct, as first planned | Ducts are recorded at a link's lower end, so an agent's proof would need a read for each parallel link. Naming a duct would also renumber links, though it is promised to take none down. |
| All parallel links to one neighbour | Each bundle of mixed costs would need an entry for its members. |
| Those of one planned cost | Chosen. The wiring record has the cost. |

A bundle can gain a link, so its number promises only the neighbour. A service with constraints therefore takes links by their own numbers, and does not share their load. Its backup is often the parallel link.
With bundles planted for such services, the property test failed on 10 of 16 seeds.

A switch has 4,153 numbers for its life. A link that gets none carries no service.

A recovery can lose a change of the wiring, so [the next number leaps](bugs/recovery-reuses-adjacency.md).

## The seed

Tags are hashes under a seed that controllers and readers have, and switches must not.

| Source | Verdict |
|---|---|
| The cluster's name, or the hash of a change or of a subtree | Switches see them, in the plan's head and in proofs. |
| A hash of the plan's content | Its secrets are public keys, and a proof shows a whole page. In a small network a switch may see them all. |
| The founding plan's body, which has a nonce; or the change that brings rules 4, with its signatures | Chosen. No switch is sent either. |

The record is padded to a page, so that it shares none. It has the only key whose second bit is set, so no search for an absent key ends at it. A test asks for a proof in every other area.
Whoever has a reader's key can compute tags, and still needs a switch to send from. So the end of a key [renews the seed](renewing-tags.md).
