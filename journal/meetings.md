# When controllers of different epochs meet

**Problem.** Seven cases on real processes had two causes. A certificate of another epoch was dropped, and news of an epoch went only one way. So a [fork was erased](bugs/fork-across-epoch-erased.md),
[old disks passed](bugs/old-disks-before-epoch.md), a [void order stayed fresh](bugs/void-order-stays-fresh.md), and removed controllers [gave receipts](bugs/returned-quorum-gives-receipt.md).

**Decision.** One call of three messages, `pb.Meeting`, replaces the calls for news and for testimony. Each side names its rosters, and gets the changes that it lacks and the other's certificates.
A controller meets each peer at a start, at each new epoch, and once a second while they are not connected. It also calls those that any order has removed.

To put the epoch in every handshake was dropped unbuilt. It reaches no removed controller, and a start could not tell when it had heard from all.

## What may halt

The hard part was to give no veto to liars or to retired keys.

| Shown | It counts if | Then |
|---|---|---|
| A conflict in the present epoch | a quorum signed each side | halt |
| A conflict in an epoch that has ended | all its signers are still members, and f has not grown | halt |
| The same, with a retired signer | the controller's own certified head is of that epoch | halt of that controller |
| Votes in a later epoch | f+1 members cast them, or a quorum if a recovery began it | no votes until the way there is shown |
| A version that the epoch's own order loses | it is dated before the first block | halt, as [before](voiding-an-order.md) |
| Any other lost version, or an earlier rival | its own quorum signed it | alert |
| An earlier rival order | the present operators signed it, and it has a block | halt |

My first rule for an ended epoch was that f+1 signers be still members, since one of them is honest. That was wrong: an honest commit vote may be for a block that never became final.
Two such votes, two liars and one retired key make a false certificate. For a later epoch f+1 is right, as an honest member votes there only after seeing the change. But it may have entered a void order, so a recovery's epoch takes a quorum.

Three powers are left, and I see no way to remove them without losing what they detect.

- Five keys that an order has removed can backdate a version, and halt that order's epoch. A true void order shows the same bytes. They used to need a reader's, a switch's or a member's key as well, once the epoch had a block.
  Now they need only to reach a controller. Any change of the roster ends that.
- A liar with enough retired keys can halt a controller that has a view of their epoch and has not yet caught up. Those keys could do so a moment earlier too.
- A quorum of the keys in a signed order that was abandoned can forge its first block, and halt a cluster that was recovered by another order and has the same operators. The next recovery names that order, and ends it.

## A quorum that comes back without a start

A removed quorum may have been cut off or paused, and so never start. I played that on real processes, and got no receipt in 18 runs without a rule for it. But in one of the eight whose logs I read, the five were fresh and took writes for 0.58 s.
So a controller that has had no quorum for 3 s meets its peers again when one is back, and until then gives no receipt and no fresh answer. To stop its votes too would have changed its phase during every outage.

## The model

`spec/meeting.pml` came after the code. It has a removed quorum that returns in any order, and holds in 126,446 states. It fails without the meetings of a start, or those of a return.
It also failed with the code's own [short cut](bugs/early-vote-skips-meetings.md). It has no log, so it says nothing of the table above.

## Cost

These are the limits in the code. None was timed.

- A start with fewer than f+1 voting peers waits for its meetings: no time for a peer that refuses the call, 600 ms for one that is silent, and 3 s for one that is paused.
- After an outage of over 3 s, receipts wait for a meeting with each peer, or for the promised latency if one is silent.
- An old quorum that went on saving behind a cut, from before the order's first block, now halts the new cluster when the cut ends. It used to raise at most an alert.
- Each controller calls the address of each one that an order has removed once a second, for good.

A shorter branch that only a peer's kept blocks contradict is found off the loop, so its controller may replace its view just before all halt.
