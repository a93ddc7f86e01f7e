# A receipt in one datagram

## The problem

With no sessions, a report and its receipt should take one datagram each. At an MTU of 1,500, IPv6 leaves 1,452 bytes, and the seal takes some.
At 120,000 switches a receipt took about 1,470: a certificate of 700, and a proof of the stream. One for a link-up took about 2,800, since it proved the port too.

It must still prove the stream's position, its running hash, by which a switch notices a thief, and that a link-up was stored.

## The options

**A tree for each block.** Each header gets the root of a tree over the block's reports. Only its hashing was built, in e443cf7a, for a block of 2,048.

**The same proof, packed.** The receipt leaves out what the switch can work out: the view's root, the roster's hash, the stream's key, and protobuf's tags. Unpacking gives the
old record byte for byte, and the old code verifies that. So the new code cannot make a false receipt pass.

One core of a Xeon, three runs each (`go test ./internal/state/receipt -v -bench .`). Sizes are the largest among 120,000 switches, with the counters of a cluster that is ten years old.

| | The record | Tree for each block | Packed |
|---|--:|--:|--:|
| Bytes, with 7 controllers; with 9 | 1,899; 1,987 | 1,150; 1,230, estimated | **1,300; 1,379** |
| µs for a report at *every* controller | 0 | 0.35–0.38 | 0, but see the padding |
| µs at the carrier | 1.3–1.5 | 0.10–0.12 | 1.4–1.8 |
| µs for all seven | 1.4 | 2.6 | 1.5 |
| µs at the switch, with the certificate already checked | 6–8 | 2.0–2.2, hashing alone | 14–16 |
| The same with its five signatures | | | 35–46 |

**A second tree, of streams alone,** would serve any version, in about 1,250 bytes. It was not built: each controller would hash and keep a second path for each report.

## The choice

Packed. The tree is smaller, and cheaper at the switch. But both fit, the cluster's CPU is no worse, and the tree has special cases where packing has none:

- **A block with no certificate of its own** is final through a later block. Its tree would need the headers between, at 248 bytes each. A packed receipt is always made at the newest
  version that a quorum has on disk, and that one has a certificate.
- **A receipt given again,** or by a standby, or after a restart, would need an old block's tree or the long proof. A packed one needs only the present view.
- **The header** stays as it is, so nothing that stores, reads or recovers blocks changed.

A process of many agents pays 8 µs more for each receipt, since the path is hashed once to find the root and once to verify. That is a sixth of a core at 20,000 a second.
Its agents still share one check of each certificate.

## Two changes to the stream's record

Both apply only under the second rules, so stored blocks give their certified roots.

**Padding.** The first guess was that packing would be enough, because the benchmark's proof took 764 bytes. But there every switch has many flows, which push the stream into a page
of its own. A switch with few flows shares a page of up to 512 bytes with its ports or with other switches, and the proof holds the whole page. The largest packed receipt was then **1,707 bytes**.
So a stream is filled with zeros until it and its flows exceed a page, and the receipt leaves the zeros out.

That is free for a switch with about 14 flows or more. One with none costs 452 bytes more in the tree, or 54 MB for 120,000. Applying its link-down took 4.0–4.6 µs in place of 2.7–3.1, with four ports
on each of 12,000 switches. Giving streams their own pages by a rule of the tree would cost less, but would change the shape of every stored tree.

**`Lapsed`** names the newest report of the boot with a link-up that was not stored. A receipt whose `Lapsed` is below a report's number shows that all its link-ups were. Otherwise the switch asks about the port.

## Limits

Each further signer takes 78 bytes, and each doubling of the switches 37. So ten controllers, or nine with over 131,072 switches, may need two datagrams. So may a receipt from an epoch's last version, which is 32 bytes longer, with nine.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Proofs of facts

A query is a function that reads the view. The server runs it and keeps a Merkle proof of each read. The client runs the
same function over those proofs.

```go
q := fact.FlowsOf(sw, nil, 100)
_, proof := fact.Prove(v.Tree(), q)             // on a controller
page, err := fact.Verify(header.Root, proof, q) // on a client, once it has checked the certificate
```

A proof shows absence as well as presence, and a page of a list is proved to leave nothing out.

A switch's receipt is a certificate and the proof of `fact.StreamOf`, packed. Among 120,000 switches it takes at most 1,300 bytes with seven controllers, and 1,380 with nine, so it fits one datagram.
Any controller makes it from its newest version that a quorum has on disk, however long ago the report was saved. The stream names the newest report with a link-up that was not stored, so the receipt shows that later ones were.
A switch with under 512 bytes of records for its stream and flows has zeros added in the tree, which keeps other records out of the proof.
