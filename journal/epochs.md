# Which epochs exist, and how versions are numbered

**The problem.** Recoveries touched 49 files in 21 packages, and 31 bugs were named for them. A design review traced most to three roots, and one more bug of the kind was open:
[client-calls-true-order-void](bugs/client-calls-true-order-void.md).

- A vote named only its epoch. To tell rival rosters apart, 23 bits of the roster's hash were hidden in its counter, where a search of seconds found a collision.
- An order meant something before it took effect. It could be offered, supposed, opposed, begun or abandoned, and five parties each had a state machine for that.
- A recovered epoch numbered on from the last version that it kept. So a number named two versions, and whoever held one had to hold its epoch too.

Each had been bent so that programs of the release before would not notice. The wire breaks in this release, so that reason is gone.

## 1. A vote signs its roster's hash

| Option | Outcome |
|---|---|
| Sign the hash, but do not send it | Saves 34 bytes a vote. But a proof of a double vote must be checked with a key alone, and a verifier could not tell a stored vote from a new one without trying both. |
| **Send and sign it** | Chosen. A certificate has it once. Two votes convict only if they name one roster. |

Stored votes name no roster, and a cluster is upgraded in mid-epoch, with locks on its disks. So a roster has a `format`. Under 0, which is all that earlier releases made, both forms prove what is stored. Under 1, only the new form counts, and 0 never follows 1.
A running controller counts only new votes from its peers. The one place where the old form was an attack, as proof that an order had begun, takes only the new form under any roster.
The price: after an upgrade, a reader whose trust file is older than the last recovery waits for the first new block.

The review wanted the terms and the last block moved out of the roster. **I left them there.** Votes sign the roster's hash, so with the terms inside, a certificate proves this very order. With them outside, two orders with the same members and different losses would share certificates, which is
the old bug again. Stored orders would also have needed a second parser.

## 2. An order travels only with a certificate of its epoch

`Recovery.first` holds one. `Lineage.News` is what every party sends, and `Lineage.Advance` how every party takes it. A follower stores the certificate with the order, so a removed controller can pass the order on. That was why followers had to go and ask the controllers that an order named.

My first plan was one change to a message, each with its own proof. It fails for an order that was applied, never began, and had another drafted on top: only the later order shows it. So changes go as a list, and the last proves them all.
A controller that got its order by hand stores nothing more. `News` attaches its newest certificate.

The price: nobody reads the order's version before the first block. Before, it could be read, tagged stale. Four bugs had come from that feature alone.

## 3. No number is used twice

| Option | Outcome |
|---|---|
| A version is (epoch, height) | Changes every API, flag and export. Rival orders share an epoch, so it does not even separate those. |
| Start at epoch × 10^12 | Easy to read, but rivals that know nothing of each other start at one number. |
| Start at the order's time in µs, or 10^12 above the last anchor if that is higher | I built this first. For 11 days after a recovery the second term wins, so all drafts of the next got one number. |
| The time in µs, plus 10^12 for each earlier recovery; and at least 10^12 above all that the signers know | The second term still won after a crossing, or a clock that was ahead: [drafts-share-a-start](bugs/drafts-share-a-start.md). |
| **The time in µs, plus as many times 10^12 as put it 10^12 above all that the signers know** | Chosen. It is exact in doubles until the year 2250. An order with a clock past that is refused. |

Versions have 16 digits after a recovery. Two rival orders that both run, and were drafted *t* seconds apart, meet after 10^6 *t* blocks of the earlier. At 100 blocks a second, one minute apart gives a week. The operators have a split cluster long before that.

An order names the rosters that it may follow, and may skip epochs. A follower in a rival history appends it to its own lineage, if its own operators have signed. I first thought of letting followers swap lineages. But every party compares epochs, which would then fall,
and operators who had been removed could have taken everyone back.

## What did not go

- **`GivenUp` and `LastKept`.** A gap is still something that a server must not serve, and stored lineages do reuse numbers.
- **Folded blocks and `VerifyWork`.** After a loss, the highest lock may hold saved work, while a lost quorum certified other blocks under its numbers. To keep those numbers would use them twice, and to drop the blocks could lose a policy. So their work goes into the recovery's version, as before.
- **A certificate with no votes,** but only in archives, for the two headers that an order names. Stored archives have no other proof of them. No controller serves one as its newest version.

## Size

| Files that follow changes of members, without tests | Before | After |
|---|--:|--:|
| `cert`: lineage, kept, terms and counter; now order and news | 443 | 611 |
| `client`: supposed, floor, epochs | 204 | 44 |
| `follow`: inquiry, recovery, aim, source; `archive/recovery.go`, now `backfill/recovery.go` | 399 | 199 |
| `replica/epoch.go`, `controller/move.go`, `mesh`'s introduce and news | 439 | 365 |
| `reporter/receive.go` | 215 | 160 |
| In all | 1,700 | 1,379 |

That is as of af0dfca6, and includes the crossing between rival histories, which is new. Some of the archive's share moved into its gap filler. The operators' tools are not counted, and grew with their new features.
The three commits, e70dd761, 658e7a85 and af0dfca6, add 676 lines of product code and remove 850.

## How it was checked

- `spec/epochs.pml` holds in 1,905,119 states, and fails for each of five weakened rules.
- The simulator's oracle now fails a run in which two epochs certify one number, or a controller shows a lower version than before, across a recovery too.
- Tests open a trust file, a lock, a certificate and an archive that release 4f6cd8d wrote across two recoveries.
- On real programs, a cluster with an archiving mirror was recovered under 4f6cd8d, upgraded, and recovered again. A reader with the founding trust file followed each time, and `history` had both changes of the plan.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Changing members

The block that holds a change of members ends its epoch. A controller follows a change only once it has verified its
certificate. It then replays its stored blocks up to the version that the new epoch
starts from. If it lacks some of them it fetches that version from its peers, and keeps and serves the blocks that it has until
then. The voters of a certified block have all stored it, so the honest ones among them can always supply the others.

A controller may be down while every peer that it knew is replaced. The new members call it, but it does not know their keys. So it tells such a caller its epoch, and
the caller answers with the certified changes since then. The controller checks them as it would any others, and takes nothing else on that connection. The caller then calls
again, as a member.

Controllers, switches, mirrors and clients all follow changes by the same rules:

| Rule | So that |
|---|---|
| A vote signs the hash of its roster, which holds a [recovery](../docs/operating/recovery.md) order's terms. | No certificate passes for that of a rival roster with the same epoch and keys. |
| An order is passed on and taken only with a commit certificate of its epoch, or with a later change that has one. | An abandoned order leads nobody off. The first quorum gets it from the operators, and nobody can read its version before their first block. |
| An order follows only the rosters that it names, and needs the signatures of the follower's own operators. It may skip epochs. | A follower can cross from a rival history. |
| A recovered epoch starts at the order's time in microseconds since 1970, plus as many times 10^12 as put it 10^12 above every version that the order knows. | No version's number is used twice, unless two orders that know nothing of each other both run, and one makes a million versions for each second between their drafts. Numbers stay below 2^53, so they are exact in JSON. |

Stored votes of earlier releases name no roster. They count only under rosters that those releases made, and never show that an order was carried out. Those releases' orders number on from the last version that they keep.
