# Leaving an epoch without losing its last blocks

## The problem

Two liars could keep to themselves the certificate of the block that evicts one of them. They then sent the true change, and
behind it junk that named epoch 1000. The handler compared that number with the pending epoch before it verified anything, and
left the old epoch at once. Leaving threw away the tree of blocks. Nobody honest held the version that the new epoch starts
from, so nothing committed again, and the next checkpoint removed the blocks from the disks.

The unverified number was only the trigger. A controller that had just restarted, and took over 100 ms to check its stored
blocks, left the same way on a true change alone. `TestEvictionThatOnlyTheLiarsSeeCertifiedLosesNothing` has both.

## Options

| Option | Verdict |
|---|---|
| Verify first, and change nothing else | Leaves the restart case. |
| Stay in the old epoch until its last block is held | A controller that is far behind needs the new roster to reach anyone who can help it. |
| Keep the old core running beside the new one | Two cores, two sets of checks and two sources of commits, for a rare event. |
| **Replay the stored blocks on leaving** | Chosen. It is what a restart already did, and needs no peer. |

A certified block has f+1 honest voters, each of whom stored it and its ancestors. So they reach the anchor by themselves, and
everyone else can fetch it from them. A controller that cannot reach it keeps its old blocks, in checkpoints too, and serves
them. The same replay finds a recovery's anchor when that starts from a block which was only locked.

A change is now only recorded when it arrives, and entered after the core's output has been taken. Entering in the handler could
drop blocks that the core had made final a moment before.

Every other handler was read for the same fault. What they keep unverified concerns the sender alone: its newest vote, which is
shown only to itself, its own ballot in a tally, and the age of its own complaint.

## Why 1.9 million seeds missed it

- Faulty nodes only changed one field of a message that their honest replica was sending anyway, and a roster was opaque bytes.
  None sent a message of its own invention.
- Junk got its sender shunned for a second, and a mutator began early, so it was seldom heard at the moment that mattered.
- No schedule aimed at letting only the liars see an epoch's last certificate.
- The oracle checked that disks keep votes and terms, but not that they keep blocks.

The improviser, a strike for the third point and a check of each checkpoint close these. On the old code they found the loss in
2 of the first 600 seeds, and padding that was passed on in 48.

## Padding

Decoding keeps fields that the schema lacks. Limits on size had been put round some messages, but not round blocks, and what fitted
within a vote's limit could overflow a certificate's. Refusing such messages was considered. It would ban an honest peer that
serves a padded block which an earlier release had stored. So they are stripped, in one place, at any depth. Plan changes and
proofs travel as bytes with an unsigned envelope. Those are refused if padded, when they are verified and not when they are replayed.

## A member that slept through the replacement of its peers

Four of 925,821 seeds ended with a member that never voted again, and in one the quorum needed it. Every honest peer that it knew
had gone. Their successors called it all along, and its handshake refused their keys. The manual said to copy a trust file, which is
a halted cluster until somebody reads the manual.

| Option | Verdict |
|---|---|
| The sleeper asks a mirror, or the API of an address in its roster | Those addresses may all be gone too. The callers are the one thing that must exist. |
| A third protocol on the peers' port, tried after a refusal | Doubles the handshakes of an evicted member that keeps calling, and first records an honest caller as an offender. |
| Admit strangers to the replica, and let it drop all but epoch changes | Gives anyone a queue on the loop. |
| **Finish the handshake, tell the stranger our epoch, and verify its changes on its own goroutine** | Chosen. Only proved changes reach the loop. |

A stranger already cost a whole handshake before its key was refused, so it now costs one certificate's check more, within the same 512
places and 3 s. It learns the epoch's number. Nobody new is trusted: a change needs the old roster's quorum, and whoever holds those keys
could call as one of the old members anyway. `TestMemberThatSleptThroughTheReplacementOfAllItsPeersVotesAgain` fails without it.
