# Moved folders, and clean reboots

**Problem.** A watermark speaks for one boot of one machine. It passed [old folders after a failback](bugs/old-disks-after-failback.md), and it is gone after a [clean reboot](bugs/clean-reboot-stops-writes.md).

## A failback can be stopped only at the move

c1 to c3 return to their old folders, with c6 and c7, which were down. Those five see just what they would see had nothing moved, and then they must go on. So the copies must not vote until a quorum knows of the move.

| Rule | Verdict |
|---|---|
| Peers store each start | With `vouch`, the copies' peers are each other, and c4 and c5. None of those is there at the failback. |
| A moved folder keeps its incarnation if all peers answer | Lets a site move at once, but not safely if five move. It needs one more signed message. |
| A moved folder loses its memory | Three moves at once would need new keys. |
| **A moved folder rejoins, and keeps its memory until it has** | Chosen. |

Only the last was built. The first rejoin is certified by five folders that have not moved, and any four peers include three of them. `spec/move.pml` finds no loss with this rule, and finds one without it.
I first let any recovery admit a moved folder. That [brought the bug back](bugs/failback-after-recovered-move.md), since the old folders never hear of it.

A machine is known by `/etc/machine-id`. I first let the host name stand in for a missing one, which [stopped a site of containers](bugs/recreated-containers-never-vote.md). One boot is one machine whatever its name, so a container can be made anew.
Another path on the same machine is no move, or to rename a trial's folder would stop all seven. The folder deletes its old watermark instead.

**Cost.** More than two controllers cannot move at once without a recovery. Machines that share an id pass for one. A folder of an earlier release is bound at its first vote under this one.

## Machines with no id

A host name [travels with its container](bugs/vouched-containers-fail-back.md), or [changes with no move](bugs/recreated-survivors-never-vote.md). It says nothing, and is no longer stored.

| Rule for a reboot with no id | Verdict |
|---|---|
| It is a move | Stopped a site of containers after a power cut, as above. |
| It is a move only after a recovery | Was in use for renamed containers. Four rebooted survivors never voted. |
| Use the board's UUID | Not built. Only root may read it. |
| **A folder with another time of birth has moved. Any other needs five answers, and no voucher counts** | Chosen. |

No copy of files keeps a folder's time of birth, so this also finds a move between machines that share an id. I chose the folder over a file in it, since the owner file is
rewritten for a new format, and somebody may delete a lock. A recovery counts the controllers that it removes as answers, and not those that are only down.

**What no rule can stop.** A clone of a whole volume, on a machine with the same id or none, has the bytes of the original after a reboot, and gets the same messages. A site that reboots must vote, so its clones do too.
To lose data then takes a failback of three such folders at once, with two peers that missed the same writes, and the other two out of reach. Those are three old disks, so this is in the threat model.

**Cost.** With no id, `vouch` does nothing: if two peers stay down, the way on is a recovery that removes them. Folders that are copied to new disks across a reboot must rejoin, two at a time at most.
Clones with random host names used to wait after any recovery, and now vote if it removed the missing peers. That is unsafe only if a removed controller and the old volumes are all started again.

## A clean reboot must wait

Take two runs. In each, c1 stops in order, and later starts with no watermark. c2 to c5 answer, and c6 and c7 do not.

1. Nothing else happened. Promise 4 wants c1 to vote.
2. The stopped machine got a snapshot. c1 started again, and saved a drain with c4 to c7, while c2 and c3 were cut off. Then the snapshot was put back. c4 and c5 lie, and answer as in the first run.

c1 has the same disk and gets the same messages in both, whatever a stop writes and whatever peers record. If it votes, c1 to c5 erase the drain. The models show it as `fails restart SAVED WEAK_PROBE N=7 BLOCKS=2`.

The second run has two liars and an old disk. A rule could give it up: vote on four answers, if the stop was clean and none of the four has rebooted. By argument, that stops the failback too, and is safe with one liar.
But an old disk would then no longer be found beside two liars, which the manual promises. The wait costs only time, and `cairnctl vouch` ends it, so it stays.

### A second attempt: let the stop name its witnesses

The argument above has a way out. In its second run c1 goes on with c4 to c7, and a rule could forbid that. At a clean stop, c1 would write down the four peers that it then hears. Peers would store each start before they answer it.
After a reboot those four would be enough, and the case would pass.

Count what that costs. Two starts from one image of a disk must share three of the six peers, so that an honest one tells the second of the first. A start with no watermark may always be the second.
So each set of answers that it accepts must share three peers with each set that *any* start accepts, a plain restart's included. There are 15 ways for two of six peers to be down:

| Rule | A restart votes in | A reboot votes in |
|---|--:|--:|
| Today's | 15 | 0 |
| The stop names four peers | 9 | 1 |
| The stop names five, of which any four will do | 5 | 5 |
| What promise 4 asks | 15 | 15 |

Any four peers share only two with some other four, so one outage gained for a reboot loses six for a restart. And `vouch` could not end those waits, since the image would still name its four.
The four named are the likeliest to be up, so the second row might wait less often in practice. But it only moves the bug, and it needs a new signed message that peers store. It was not built.

A counter outside the disk would settle it, but a snapshot of a virtual machine takes its TPM and its firmware's variables along. So no rule meets promise 4 here and also finds an old disk beside two liars.
