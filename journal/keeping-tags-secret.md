# Keeping a tag from the switches that never carried it

## The problem

A leg's tag is all that keeps a captured switch from another tenant. Rules come back as reported flows, so tags are in reports, in the view and in decisions. A switch is sent parts of the last two, and relays the first.

## Sealing a poll

The last neighbour picks the controller, among its own homes. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Seal to one controller, which the poll names | The smallest. But agents of the last release drop the name, and a carrier would need a stream to any controller. |
| One key for the cluster, in the roster | A new secret to deal out, store and replace with each change of members. |
| Seal the whole poll to each controller | A switch that has missed a change of all its carrier's homes could never be told of it. A forged poll would cost work on the curve before its signature failed. |
| **Seal the reports and queries to each controller, under the poll's signature** | Chosen. |

A controller's Ed25519 key is used in its X25519 form, so the roster and the trust file do not change. The price is that a recorded poll has no forward secrecy: a controller's key opens it later. That key reads the seed anyway.

The content's key lasts for an agent's run, and is boxed once for each roster. The sender's half is the key that answers were already sealed to. Each box's nonce is the switch's key, so a neighbour cannot have a sealed part opened in a poll of its own.
Nonces are hashes, and nothing draws on the machine's random numbers, so the simulator stays seeded.

| Cost, with seven controllers | |
|---|--:|
| Opening, by `BenchmarkUnseal` on a busy AMD EPYC | 100 µs, and charged to the carrier as that |
| A poll with reports or queries grows by | about 430 bytes, which is one frame |
| An idle poll | nothing |

A controller's fifth of a core is unchanged, so it serves fewer polls that have reports: by the charges, a small one costs about 130 µs more than its former 200.

**The upgrade needs no code.** A relay never parses a poll, and a poll with no sealed part is read as before. Agents of the last release hold no tags. A controller of that release ignores the sealed part, so the controllers go first.

**A wrong turn.** The first draft tried each box after one `box.Precompute`. That call panics on a point of small order, so any switch's key could have stopped a controller. A seed of `FuzzUnseal` found it. Each box now names its controller, and `box.Open` refuses such a point.

## The other ways

| Way | Found |
|---|---|
| Pages of flows and ports | [Another switch's entries, and the seed](bugs/new-switch-reads-tags.md), for a switch that has never booted. Fixed. |
| Receipts | A switch with entries has a stream that is alone in its page. A new switch saw [two hashes](bugs/new-switch-sees-hashes.md). Fixed. |
| A decision's proof | [Unsalted hashes of others' changes](bugs/decision-proof-confirms-tags.md). Fixed. |
| Resynchronization through neighbours | [A tag in a query](bugs/relay-reads-tags.md). Fixed. |
| Enrolments, standings, floors and numbers | Their pages can show other records of the plan, such as a service's name and ends. None has a tag. |
| Link-ups | By reading: the other end signs and sees only the statement, never the report that holds it. |
| Refusals, contests and accusations | By reading: a refusal goes to its report's own switch, a contest has two numbers, and a switch is sent only who is convicted. |
| News of an epoch, and the trust file | By reading: rosters and certificates, with neither the founding plan nor a signed change, from which the seed comes. |
| `cairn-agent move` | It ran on the switch with a reader's key, which reads the seed. [Fixed](bugs/move-puts-readers-key-on-switch.md): it takes a file of the switch's own links and services, written on a desk. |
