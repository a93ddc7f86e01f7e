# The rules' version, and one break with older programs

## The problem

No party could be told that the rules had changed. So each change was hidden where older programs would not look: a roster's hash in a vote counter, a flag in a flow that no switch holds, three roll calls
chosen by the kind of heartbeat that the log held first. A review also showed the danger of simply adding things. A signed report with an unknown kind of observation gave a valid proof against the honest controller that carried it.

## How a view moves to new rules

| Option | For | Against |
|---|---|---|
| The operators sign a change | no new machinery | A step that can be forgotten. Until it is taken the new program must make blocks under the old rules, so both sets stay live. |
| Each controller logs the rules that it knows, and the view moves at 2f+1 | allows a rolling upgrade | Both sets stay live again, with a record for each member. At all seven, one liar could hold it off. A rolling upgrade also needs the old wire, which is being dropped. |
| The leader's cut names the rules | one field | A lying leader holds it off for its term, so voters must refuse such cuts, and then the field says nothing. |
| **Each voter puts the move in the block itself** | below | Controllers that connect must have the same rules. |

I (a model) built only the last. Blocks are derived by every voter from the cut, so `derive.Cut` can begin a block with a two-byte entry whenever the parent's view is under older rules. Nobody signs or sends it, and in a batch it is an offence.
A liar has no say in either direction: an honest voter derives no other block, and a certificate needs three honest ones. The new program never judges a new entry under old rules, so those live in `rules1.go` files and serve only replay.
A change to what is admitted needs no branch at all.

The number is the byte at key 0, which was the view's format. Every release already refuses a snapshot with another.

I first meant to put the number in the founding plan too. That gave two ways to reach rules 2, changed the name of every seeded cluster, and made an old agent fail on its trust file before it could be told why.
Version 0 holds no entry, so nothing is lost by starting it under rules 1, and every test of a cluster now plays the move.

One block can fall between the releases: locked under the old, and not yet certified. The new admission checks might drop one of its entries, and no later block could then be made. So while the view is under old rules, a locked block is taken as a certified one is.

## A program that is too old

A replay checks the move before it parses what follows, so later rules are told from damage. A data folder or an archive under them is refused and left alone. A running controller halts, and a mirror turns stale and says why.
An unknown kind in a batch from past the head is no longer a certain lie. It is one as soon as that version is final here, or shown to be invented.

## Stating the protocol

Every TLS party already makes a certificate whose fields nobody read. The protocol is its serial number, which was 1 in all three releases. So one check in `Identity.Client` covers peers, switches and readers, under the handshake's signature, with no extra message.

- A number in the application protocol's name, as the peers had, fails before the certificates. The caller then learns only that the two differ.
- A hello message would have had to be added to four kinds of connection.

The API's server cannot go by the certificate, since the one that `cairnctl credentials` wrote for curl must outlast upgrades. It goes by a header, and serves whoever sends none. The released Go client sends none either, and
would take new proofs for lies. It is known by being Connect's Go client with all compression off. At first that refused a plain caller who had turned compression off, so it is now judged only at the calls whose answers a caller checks, and at a poll that names an epoch. That is the one guess in the design, and can go when protocol 1 is forgotten.

What an old program prints cannot be changed:

| Old program | Meets | Prints |
|---|---|---|
| controller | a new peer | `it runs a release with another peer protocol`, or for the oldest `no application protocol` |
| client or mirror | a new controller or mirror | the server's text, with both numbers |
| agent | a new controller | `tls: no application protocol`, or for the oldest a reset. Refusing its certificate would have said `bad certificate`, which reads as a wrong key. |
| controller | a folder that the new one has opened | `folder format 2 needs a newer release` |

Session tickets are sealed under the protocol's number, since a resumed handshake shows the certificates of the first.

## What was straightened, and what was not

- The roll call has one rule, and runs from the first report.
- The flow for `(not surveyed since the recovery)` is a mark in the stream's record, set by an observation at the end of the survey. The mark says "surveyed" and not "restored", so that a recovery only ever clears it, and stored orders still name the right roots.
  A later boot no longer puts a switch in doubt, and agents that only report take part too.
- **The flag in bit 32 of a port's cost stays.** It is one bit of a varint, and is read and written in one place. A field of its own would need both encodings for ever, or a block that rewrites every port.
- **The runs of service numbers stay.** Their limit goes when services leave the plan, and a field now would be a third form to replay.

## Tests

`TestUpgradeFromAnEarlierRelease` replaces three drills of mixed releases, which can no longer be played. It has no checker, and no longer injects faults after the upgrade but for two kills and a restore. It adds a conviction, a pardon, a recovery, an archive and two backups
from each release, and builds that release's examples against this tree.

Its first run from eb3a524 failed on a gap in the archive. The old mirror had made the gap itself, when the test killed all controllers before it was level.

## The third rules, with no break for switches

New rules meant a new protocol, and there was one number for all programs. So the step from 13b75d06 would again have turned every agent away until it was upgraded.

| Option | Against |
|---|---|
| Raise the one number | Switches go unheard, and services stop, for a change that concerns only controllers. |
| Raise nothing | Old and new controllers would connect, derive different blocks, and take each other's new messages for offences. |
| Put the rules in the name of the peers' application protocol | The released controller reads any such failure as "protocol 1", which is false. |
| **A second number, in the certificate that a controller shows to its peers** | Two numbers to explain. |

With the last, the released controller says by itself `it speaks protocol 2, and cannot work with c1 (protocol 3)`. The upgrade test now has the released agent save a flow, and the released `cairnctl` read a route, through new controllers.
A released mirror replays blocks, so it turns stale until it is upgraded.

The guesses that told a program of protocol 1 by its compression headers and by the words of a TLS error are deleted, with their assertions. I expected such a client to fail on its first proof, but that of eb3a524 still verified a route. It may take other answers for lies, and is no longer told why.
