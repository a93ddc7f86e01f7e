# A review of the lanes, by someone who did not write them

## The problem

The ordering, the verifier, the view's memory and the local copies were new, and had passed every named lie and seed. Those find
the faults that their authors thought of. This review read the code as an attacker who holds two controllers and one switch key.
Each suspicion below says whether it was run or only argued.

Two facts about the protocol made most of the attacks worth trying. While the liars abstain, all five honest controllers are needed,
both to certify a block and to depose a leader. So it is enough to tie up **one** voter. And a voter's deadline runs on a clock that
counts a long turn of its loop as 15 ms, so a voter that is tied up does not complain either.

## Attacks that worked

No fork, wrong answer or lost data was found. All of these are stalls or waste. Each has a test that failed before its mend.

| Attack | Effect | Mend |
|---|---|---|
| Ack a twin of an honest batch: one unit shorter, starting one unit later | One liar stops every honest lane. In the simulator p99 went from 21 ms to 1,175 ms, and two honest leaders fell. | Lost branches are no longer traced |
| Send acks and fetches of nothing, or old certificates of many parts | No offence, and more work than one loop can do (see below) | An allowance for what the loop reads |
| As leader, enclose a fellow's batches far past its window | Up to 1,152 cuts of forgeries go ahead of honest batches, and each is confirmed in time | An enclosure counts only within the window |
| As leader, enclose 128 seals in each of many cuts that lead nowhere | Each was checked on the loop | At most 21 in a cut, checked only when it is next |
| Forge in the name of a revoked switch, or beside an unknown key, under an unknown root | Twenty times the usual cost at the lane's full rate, and only doubtful, so never banned | A false signature under a known key is always an offence. A report that names an unknown key is not verified. |
| As leader, sign full cuts for heights yet to come | Every voter kept them: 8 MB for 100 in the test, and by estimate 500 MB for the whole horizon once decoded | 1 MB from each peer may wait |
| Fill a lane with batches of the least length | The rate allowed 32,768 a second, each of which costs an ack from everyone to everyone | A batch is charged 128 at least |
| Fetch all that a controller holds at every heartbeat | The liars' own lanes alone give 8 MB to encode each time | f windows in a heartbeat |

### The twin

A position is a count, a sum of lengths and a hash of digests. The digest covers the length, but only someone who holds the
batch can check that, and an ack needs no batch. So two ids could lead to one position. When a certificate passed the false one,
the voter took it for the first batch of a lost branch, and forgot all that followed: the true batches. Their owner did not send them
again, because they were due. Nothing was due at the leader any more, so it owed nothing.

| Mend | Verdict |
|---|---|
| Hash the length into the link | Right, but it changes every cut and the checker, for a trace that is hardly needed |
| Trace only from batches that are held | A branch known by one peer's acks alone would stay, while its holder got its room back and acked more |
| **Do not trace** | Chosen. A lost branch goes as the lane grows past it. The cost is that its owner's room comes back later. |

### Useless traffic

These are the times of one `Step`, the best of ten on a busy machine, and the share of a loop that one connection's 96 MiB a second
then buys. Two liars have four connections.

| Message | Time | Share |
|---|---|---|
| 50,000 acks | 26 ms | 60% |
| A fetch of 50,000 ids | 25 ms | 57% |
| An old certificate of 50,000 padded votes | 23 ms | 16% |
| A catch-up reply that nobody asked for, of 50,000 padded blocks | 21 ms | 15% |
| A ping | 0.002 ms | 2% |

The allowance is kept in the replica, where the simulator can reach it, and not at the connections. What goes past it is dropped,
which the protocol survives. It becomes an offence only at twice that, and only for a fresh controller, since a ban
on an honest peer costs far more than a lost message. It took two other changes to make any allowance safe: liars can make honest
peers send acks, so tiny batches had to be charged, and long lists of ids are now split. The first version also counted
votes, and a test's flood of small messages tripped it. Those are bounded by number at the connection, and are now free.

## Attacks that did not work

| Attack | Why not | |
|---|---|---|
| Use up an honest peer's quota of acks with branches that lose just before its acks arrive | I expected this to depose honest leaders. But what is left of such a branch starts at the next count, so the next certificate cleared it. | run |
| Make voters derive different blocks, by when they check a batch | Positions only rise, keys are never withdrawn, and other verdicts are redone under the parent's plan | argued; a property test exists |
| Write into an honest lane, or get its owner convicted | It takes the owner's connection, its seal, or an honest ack. A cut's signed header names no entries. | argued |
| Give one voter a rival cut, so that it cannot follow and nobody else complains | It shows both to everyone, and no path drops a rival | argued |
| Pad a lock or a handover until the honest leader's opening is too large, which panics | The limit has room for every member's longest endorsement, for 4 to 31 members | argued |
| Have the fast verifier and the library disagree, by torsion or odd encodings | It accepts only what implies the rule, and the library decides every refusal | read; its tests cover each case |
| Read a freed page through a piece, a diff, a checkpoint or an assembler | Every reader keeps its pin. The packages pass under `-race` with the collector at 10 to 20%. | read and run |
| Move the roll call with block time | A leader can move time by 20 s at most, and a break needs 65 | argued |
| Pass a barrier, or look fresh, on the word of the liars | The chosen version is at least one honest answer, and a run begins after the call | argued |

## Still in doubt

The first two were later played, in [one-budget.md](one-budget.md). Dead branches did stop lanes, and are traced again: see [lying-homes.md](lying-homes.md).

- **A voided opening.** A lying leader can end its term on a locked block that holds its own rejoin, and keep that batch from its
  honest successor for a round trip. The successor may then open with the liar's old handover, and lose its term at once. By
  estimate that adds 3R, which the formula for the worst delay leaves out. It was not run.
- **Bursts of forgeries.** With a false signature on the batch they prove nothing, and the ban lasts a second. So two windows of them can
  come once a second. One window of 4,096 took 165 ms of a core to verify, or 234 ms without IFMA (true reports: 10 and 73 ms), where the formula allows 10 to 40 ms for everything. A convicted
  controller's lane can do the same for as long as a fellow leads and encloses it.
- **Acks at a voter that hears late of certificates.** Rivals at the next count are freed by each certificate, so an honest peer
  may have several sets of acks out. The quota was doubled, which covers one certificate of lag. Longer lags rest on the lane's rate.
- **Answers to a liar** are bounded, but not small: 12 MB in a heartbeat, all encoded on the loop. Wanted batches are also hashed there.
- **Two dead branches** of an owner that restarts twice can fill its room at a voter until the lane has grown past them.
- The allowance for reading was shown in the simulator, and the costs above one message at a time. No flood was run on real processes.
