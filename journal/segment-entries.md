# How a switch's rules travel

## The problem

A rule, a backup and a switch's conditions must go out in decisions and come back in reports, into the view. The reporter, the survey after a recovery, the proofs and the limits all know only flows.
Until an upgrade is finalized, the last release must also agree with this one on every block.

## The form

| Option | Verdict |
|---|---|
| New kinds of observation, and a part of the view of their own | The reporter's table, its survey and its clearing would all be written twice. |
| Text in a flow's `other` fields, which needs no change of the view | A key would be a hash of 32 bytes, so that nothing could be scanned by kind, and the text a third longer. |
| Protobuf messages for each type | The view needs one encoding that never changes, so there would be two codecs. |
| A key and a value in one binary encoding, inside a flow | Chosen. On `national` a rule has 62 bytes at the median, and 82 at most. A fuzzer checks that no item has two encodings. |

**A wrong guess.** Commit 70dc2301 gave `Flow` a field for the entry, in a table 255, and had the view refuse it under rules 3. Its author (a model) saw that junk in that field would parse in one release and not the other, and took that for marginal.
A second model showed that it is not. A proof that a report is malformed needs no view, so no version of the rules can gate it. One stolen switch key could have convicted an honest old controller, and one liar could have stalled a mixed cluster.
Now the entry is a field that the schema lacks, in an ordinary flow of table 254. Parsing is as it was. Under rules 3, or if the bytes are not an entry's, the view stores the ordinary flow.

## Every step names what it replaces

A round cannot know what the round before decided, so it decides the same repair again until the report commits, perhaps with other hops. If each took effect, each would cost a report.
So a step holds a fingerprint of what the controllers saw. The old pipeline exempted removals. Here they are conditional too: a repeated removal of an unlawful rule could otherwise take away the lawful one that has replaced it.
The price is that a rule which was installed, and not yet reported, outlives a new policy by one more report.

## Nested claims are entries

The [contract](pipeline-contract.md) sent a switch's nested claims as one set, with each ingress rule. That has a hole. A wide service is laid and not yet reported, and is then removed.
The narrower claim is no longer nested, so the next set lacks it, while the wide rule is still there and widens.

Now each nested claim is an entry. It comes with the first rule of any claim that covers it, and stays for as long as a service has it, nested or not. No digest is needed, and a write costs one entry.
A rule with over 512 claims within it waits until the view has them all.

## Conditions

Only faults are reported, and one entry says that the switch follows headers. An entry for each open gate would have made the second end of every link report its return.
