# Catch-up and recovery

## Problem

A wiped controller must vote again within 5 s in a storm, while two of its six peers may lie or trickle. Wrong bytes are the
easy part, since everything hangs from a certified root. Slowness is the hard part: it cannot be told from a slow network.

## Blocks or pieces

`BenchmarkFullSize` in `internal/catchup`: 12,000 switches, 2M flows, 4 cores. Work is the real time of all jobs on both
sides, one after another. Waiting is simulated, with a 20 ms round trip and no limit on bandwidth.

| From | By | Work | Waiting | Pieces |
|---|---|---|---|---|
| nothing | pieces | 237 ms | 233 ms | 50.5 MB |
| 50,000 updates back | blocks | 284 ms | 65 ms | |
| 50,000 updates back | pieces | 226 ms | 233 ms | 18.9 MB |

Pieces cost about the same however long the gap is, and blocks grow with it, so blocks are used up to a quarter of the view's
size. These figures put the break-even lower, near a tenth. I kept blocks for longer because they leave watchers no gap, and
need no snapshot afterwards. About 80 ms of the waiting for pieces goes on asking four peers in turn for blocks that they
lack; asking them at once would save most of it, and was not built.

Blocks travel forwards, in runs that end in a certificate. Fetching backwards from the target by hash needs no certificates,
but nothing can be applied until the last block arrives, and all of them wait in memory.

## Slow peers

Dropping a peer after a time-out fails both ways: a liar answers just inside it, and on a slow network every honest peer is
dropped. So no request is ever cancelled for slowness. An idle peer is asked as well, and the first right answer wins. In
the tests, two peers that are silent, slow, retracting, trickling or overclaiming never keep the follower from its target for
a second, and a network with 3 s of delay only costs time.

My first draft had three holes, all found by reading it as a liar before any test ran:

- The wait before asking a second peer counted from the newest request. Two liars could each hold a piece for 90 ms, say
  "not yet", and pass it back and forth for ever. It now counts from the first request.
- Peers were ranked for blocks by their last answer alone, so a liar who failed quickly outranked an honest peer with one
  slow answer. Wasted time now adds up until a full run arrives.
- A run counted as full by its size on the wire, which a liar can pad with old blocks or unknown protobuf fields. The
  fields would also have been stored, and sent on to switches inside the certificate. Runs are now measured after checking,
  and rebuilt from their known fields.

"I no longer have it" is believed only when at most f peers have not said so. Believing f+1 would let two liars and one
restarted peer start a transfer over.

## Recovery

A recovery starts from the highest *lock*, not the highest certificate: the lost site may have been the only one to see the
certificate, and have given out receipts for it. Five controllers held that lock, so any three honest survivors include one.

Two cases cannot be made safe, and need the operators' `--accept-loss`. One is a lock whose blocks no survivor has. The other
is a lock on a block that changes the members: if it was certified, a newer epoch may exist that no survivor knows of.

The first version told two lineages apart by their rosters. A second order with the same roster and another root would then
have passed for "already applied". The orders' digests are now compared too.

A third case came from the simulator, in one schedule of 151,200. A member had just been replaced, and the two survivors of four
were the newcomer, which held the new roster and no view, and a member that had been cut off for the last seven blocks. The
draft failed with no way forward, even with `--accept-loss`. No rule can make this lossless: a change of members is certified by
the old roster's quorum, and a newcomer has none of it. Drafting from the old epoch was rejected, since that would sign a second
roster for an epoch that switches may already follow. So the draft brings the newest surviving view under the newest roster, and
says that the removed controller's backup may hold the rest. That exposed a gap: an old certificate was fenced only by the epoch
after it, so the lost versions would have gone on verifying beside the new ones with their numbers.

### Survivors are sealed

The first version counted any backup with a whole memory as a survivor. The model showed the loss (`WEAK_SURVIVORS_RUN`): a
controller that goes on voting after its backup can complete a certificate that no backup shows. Last night's backups of four
controllers gave "no saved update is lost", and lost a day.

| Option | Why not, or why |
|---|---|
| Warn about a backup's age | It needs a clock, and a backup one second old is wrong in the same way. |
| Take evidence only from a stopped controller | It can be started again before the order is applied, by a reboot if by nothing else. |
| Also seal the folder | A rehearsal leaves sealed evidence lying about, which looks as good a month later. |
| Also name the recovery first (chosen) | One more command, `recover begin`. Old evidence is caught at the draft, before anyone signs. |

The order also carries each seal's token, so `apply` notices a seal that was lifted and set again. The tokens are not signed:
they guard against mistakes, and a lying survivor is already counted as one.

### What real processes showed

The loss of a site, a restore and a fifth controller worked at the first try. A check of receipts against the running cluster
would have proved nothing, since switches report again whatever their records lack, so the test reads the drafted view.

The loss of every disk failed twice.

- The manual said that new controllers at the old addresses would be found. They were not: switches pin the controllers' keys,
  and after 60 s none had moved. One old key now stays in the roster to pass the order on.
- A client never goes back to an older version, so after a recovery with a loss it read nothing until the version numbers came
  round again: about as long as the backup was old. A recovery now lowers that floor.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Catch-up

A controller that is behind fetches what it has missed, which is also called state transfer. It takes the highest certificate on offer as its target. It needs no operator, and
`cairnctl status` shows its progress.

- **A short gap** is filled with blocks, in runs that each end in a certificate. A run of over 4 MiB comes in parts. Peers keep a quarter of the view's size in blocks, 4 to 64 MiB, in memory.
- **A gap of more than a quarter of the view's size** (4 MiB at least), or across a change of members, is filled with
  pieces of the view. They come from all peers at once, and only where the view differs. Each is checked against the
  certified root before it is kept.

A peer that sends a wrong piece or block is recorded, and not asked for a minute. A slow peer's requests are also put to an
idle one after 100 ms. Once four peers say that they lack the blocks, a trickle from another does not keep a controller from taking pieces.
A server answers each peer at most 320 times a second, and holds one old view for it, for at most
30 s plus a second for each MiB.
