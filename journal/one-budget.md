# One budget for each peer

## The problem

Each attack on the lanes had been mended where it struck. That left these ways to police a peer, with a dozen numbers between them:

| Where | Mechanism |
|---|---|
| replica | A ban of one second, which a pardon ended, and a conviction too if it was only for entries |
| replica | An allowance for reading, with a second threshold at which it became an offence |
| replica | Counters for each heartbeat: 128 requests, 8 MiB of blocks, four samples of a banned peer's batches, one doubt |
| mesh | A second ban that doubled from 1 to 8 s, after a hearing of 250 ms, with its own pardon, its own forgetting and its own mercy when stale |

The simulator has no mesh, so it never played the longer bans. And a penalty took no account of the harm: one bad vote and a window of
forgeries, which takes 200 ms of a core to refuse, both cost a second.

## The design

A peer earns a twentieth of a core, and everything that it makes a controller do in vain is paid from that. `Replica.admit` is the one gate.
The mesh decides nothing. It reports abuse as an event, and stops reading the peers that the status names.

Three old mechanisms fall out of the balance, and need no state of their own:

- **The doubling.** A peer in debt is still charged for what it sends. One that offends once is back in a second, and a flood is eight seconds in debt almost at once.
- **The hearing.** Between the first offence and the deepest debt its batches are searched for proof, at its own expense.
- **The price of forgeries.** A window costs two fines and four seconds of earnings. So it can come every six seconds, where it could come every second.

The prices are from [review-of-lanes.md](review-of-lanes.md): 26 ms for 50,000 acks, and 165 to 234 ms for 4,096 forgeries. They keep the old 16 MiB of ids a second.

| Option | Verdict |
|---|---|
| Keep the budget in the mesh, where reading stops | The simulator cannot reach it, and the replica finds most offences. |
| Never read a peer in debt | A forger could then shelter behind a lesser offence. An existing test forbids that. |
| Make running out an offence for every kind of message | Tried. `TestFloodsLeaveMemoryFlat` sends 40,000 small requests and allows no blame, and it is right: liars can make an honest peer ask for much. Requests are paid only from the top of the savings, and dropped below that. |
| Also fold in the connection's 96 MiB a second, the lanes' rates and the catch-up server's pace | Left. They slow honest peers too, by making them wait, and blame nobody. Only lasting use of the first is an offence, and that goes to the budget. |

Doubts needed no limit. There is at most one for each batch, and the lanes bound those.

## What went wrong

The budget made penalties longer, and a pardon did not end them, in three ways. No test showed the last two. Tours of lies did, in which two new
liars start four seconds after the last two are pardoned. Four controllers were then shut out, and nothing committed for 2.6 s.

1. A convicted controller's replays wait in its slow lane, and are checked just after its pardon has sped that up.
2. A flooder's junk waits in its own queue, and arrives after its pardon.
3. I first allowed one second for that. A new connection and a second's queue can take longer.

One rule now covers all three: for three seconds after a pardon a peer owes a second at most, and its connections stay read.

## A caught forger need not turn stale

Before the lanes, peers stopped answering a forger, so that it turned stale and refused its switches. Half of a test asserted that, and was dropped with the lanes.
It should stay dropped. It tested the honest replica inside the lab's liar, and a real liar calls itself fresh whatever it hears. What users need is that the *honest* homes
send its switches away. They now call a peer silent from its first offence, and the conviction's record takes over from there. `TestForgersSwitchesAreSentAwayAndItsVotesStillCount` checks that
there is no moment between the two, and that the forger's votes still make a quorum.

## Smaller things

- The lanes' own token bucket is now a thin use of `rate.Limiter`, as the budget is.
- `cert.Bare` took 1,175 ns for a vote, in which it asked each of the message's fourteen kinds by reflection whether it was set. It now looks at a vote's three parts directly, in 44 ns. Dropping
  unknown fields in the decoder would have made it unnecessary, but only for messages that come through that decoder, and the simulator's padding tests would have tested nothing.

## Two attacks, put in the formula

Neither is closed. Both are now terms of the bound in docs/protocol.md, and moves of the search.

**A voided opening.** It had only been argued. `lab/sim/void.go` plays it, with the network's help, and it works: the honest successor loses its term.

| Mend | Why not |
|---|---|
| Count the old incarnation's handover | Unsafe. The new incarnation does not know of that promise. |
| Have the leader apply the locked block first | Its duty grows with the load again, which is what lanes were built to end. |
| Have it wait R for spare handovers while it has not | That adds up to 25 ms to every honest change of leader in a burst, to save 75 ms once for each liar. |

**Forgeries.** The library must judge every refusal, at about 50 µs, and a block needs a verdict on each entry, since all voters must make the same one. Dropping a whole batch for one
forgery would let the check stop early. But voters skip reports that their own head has passed, so they would not find the same first forgery, and the rule would have to be
judged again in the serial step. I chose the budget's six seconds over a change to how blocks are derived. The lie `swamp` plays it, and the simulator charges 50 µs for each entry.

| Plot, in the simulator | Longest wait | Its bound |
|---|--:|--:|
| Two voided openings | 182 ms | 515 ms |
| Two liars that swamp, 50 ms apart | 164 ms | 570 ms |

**A leader that fills its cuts** is the lie `cram`. It gets 20,500 entries a second past the lanes' limits, by enclosing them. [lanes.md](lanes.md) says that `stuff` is verified only once, as it
repeats its reports. By the code that is wrong: they all have one sequence number, so they push each other out of one slot of the memo, and are verified every time.

**A rushing leader on starved cores** was not slow to fall for any reason of its own. With voters that run 3 ms in every 23 it fell in 252 ms. At 3 ms in every 103 it took 3.1 s: their slow answers had stretched T to 409 ms, and
that was then counted on a clock which leaves out their stalls. That belongs to the leader's clock, and any slow leader gains as much by it.

## As built

These are the details and figures of the design as it stood at 47547c68.

### The budget

A liar can make a controller work in vain, with false input or with useless input such as old acks. So a controller keeps one *budget* of its own time for
each peer, and charges all such work to it. A peer earns a twentieth of a core (a fortieth for each of the f faults), and can save up two seconds' earnings.
The balance alone decides whether the peer is listened to.

Volume alone is never an offence, because a pause or a congested link can deliver minutes of an honest peer's messages at once. A connection is read at up to 20,000 messages or 96 MiB a second. If the one that
carries votes has been held to that for 250 ms, it is closed, and its backlog goes with it. It is also replaced once what it brings is 600 ms later than at its best, since TCP can stay slow long after a congestion.

A peer in debt is not listened to, and its switches are told to use their other homes. What it sends is still charged, and the start of each batch is searched for
proof, so a forger that also floods is convicted. At eight seconds of debt its connections are no longer read, until it has paid. A stale controller forgives all but one
second, since it may need a peer that has mended its ways. A conviction clears the debt. A convicted peer is not fined for invalid entries.

A liar may always call itself fresh, so nothing relies on its turning stale. It is the honest homes that send its switches away.

### Conviction

A convicted controller still votes. Until the operators pardon it, it is passed over as leader and as home, and its lane gets a
thirty-second of the promised rate. Slowness cannot be proved, so it deposes and never convicts.

## Details at 0dd39ee7

### What each input costs its sender

| Input | Result |
|---|---|
| A forged, malformed or replayed report in a batch, under the root that the batch names | It is dropped, a proof is committed, and the batch's owner is convicted. |
| A malformed entry in a batch, under any root | The same, if the proof fits in 120 KiB. That has room for any report. A longer lie is an offence, as one in an unsigned batch is. |
| A false signature on a report, a rejoin or a proof, under any root; any refused entry under a root that was never final | An offence. A root is known to be false if its version has another, or if a quorum shows that the version did not exist. |
| Two proposals, or two votes of one kind and incarnation, at one term and height | A proof is committed, and the signer is convicted. Whoever sees two proposals shows both to everyone. |
| Anything else that no honest controller sends | An offence: it is recorded against the sender's TLS identity. |
| A report by a key that the named view has retired or revoked, or never had | An offence. |
| Any other refused entry, under a root that is over a second old or has yet to come | It is recorded against its sender as doubtful, with no fine and no alert: an honest sender that is late sends the same bytes. |
| Two rival batches in one lane | Nothing, as a restarted controller does that too. The proposals choose one. |

Each peer earns a twentieth of a core for work done in vain, and can save up two seconds' earnings. A peer in debt is not listened to. If a quorum needs it, its debt is written off, at most once in 8 s.

| What the peer does | What it pays |
|---|---|
| Sends acks, proposals, fetches or certificates | The time to read them: a second's earnings buy 16 MiB of ids. What it cannot pay for is dropped, and recorded as doubtful. |
| Sends a request, such as a ping or a fetch of whole blocks | The time to answer it. Requests are dropped, with no offence, once half of the savings are gone, or a quarter for blocks. |
| Sends votes, or batches that hold no invalid entry | Nothing. The lanes and the connections have their own limits. |
| Sends a doubtful plan change that had to be verified | A third of a second's earnings. An honest peer sends at most two for each change of plan. |
| Commits any offence but a doubtful one | Its savings, and a fine of one second's earnings. For a batch with an invalid entry it also pays for the check, which is four seconds' earnings for a whole window. |
