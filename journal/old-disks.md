# Old disks must not vouch for each other

## The problem

A start asked its peers for its own newest vote, and voted once four had answered. Three controllers on volume snapshots and two that had been down are five, and
none of them knows anything. On real programs they [went on from before a certified policy](bugs/old-disks-fork.md). [stated-limits.md](stated-limits.md) had
compared four answers with all six, and concluded that no fix was possible. It had not tried five, and it had counted only peers as witnesses.

## How many answers

A certificate with this controller's vote has four other signers. If at most two of those lie or have gone back too, two are sound, and five answers of six leave out only one
peer. In general that is n - quorum + f + 1, and never less than a quorum less one. It is all three peers for n=4, and no more than before for n=5.

| Option | Verdict |
|---|---|
| Five answers at every start | Safe, and two lines. But a restart beside two dead peers would wait, where five honest controllers must commit. |
| Rejoin at every start | A power cut at three would need a recovery. |
| The boot id and the inode, kept in the folder | A volume that is put back without a reboot has both. Something outside the folder has to move with each vote. |
| **A watermark in memory, and five answers only without it** | Chosen. |
| Sit out the term that a start wakes in | Not built. It does not cover a forgotten commit vote, since the two other honest signers may get the lock only after they have answered. And a term lasts for days, so the margin would be one short until then. |

Answers from peers that have lost their own memory count towards the five, though not towards the four that make a quorum. They are among the two bad signers that the
argument allows for. Without that, a power cut that damaged two disks would stop the other five for good.

## The watermark

It is the vote counter, in a file in `/run` or `/dev/shm`. The log's writer moves it, so the event loop pays nothing. One write took 0.4 µs on a Xeon, and a sync has two.

- **It is a range.** My first plan was one number, written after the sync, with "the disk is at least that" as the test. A controller that has since run on another machine then passes with any
  copy from there. Demanding equality fails after a kill during a sync. So the upper end moves before the write, and the lower end after the sync.
- **It moves only once the disk is trusted.** Otherwise a start that waits after a reboot could be restarted into trust.
- **Its name is the cluster, the member and the folder's path.** Tests run copies of one cluster side by side. The price is that a copy at another path has no watermark, and needs five answers.
- **Trials leave litter**: 1,365 files after a quarter of an hour of tests. A start deletes those whose data folder is gone, once they are an hour old. Sooner would erase the
  evidence while a folder is being swapped.
- **A recovery voids it**, if the disk is behind. The operators have then accepted that loss.

## New folders, and the operator's word

A folder that has just been made has no watermark, and five of seven must be able to found a cluster. Exempting a counter of 0 would exempt a machine image taken after the
installation, which is a likely snapshot. Having `join` write the watermark fails when it runs with another runtime folder than the service. So there is one mechanism, a *voucher* file in
the folder that names the machine's boot. `init`, `join`, `recover apply` and `cairnctl vouch` write it, a watermark overrules it, and the controller deletes it once it has voted.

## What the model found

`spec/run SAVED` asserts that what was certified before the start stays, with no witness but its signers. My argument for five answers said that it would, and it failed in 100,704 states.
The sound signer's highest lock may be a later one, which lacks the old disk's vote. The start adopted that lock, and still prepared a rival of its ancestor in the same term, because rule 1 looks only at the last block
that it remembers preparing. So a start now prepares no rival of the lock that it adopts. `WEAK_ADOPTED` keeps the counter-example. With seven members and three blocks the check had not ended after 15 minutes.

## Witnesses and forks

A switch shows its newest certificate in its hello. A mirror, a copy or a client shows its own once a second, and a desk starts from its newest receipt. A controller looks at the
header first, and verifies only what would be news, so a storm of reconnections costs a search of a short list for each.

Two certificates are a proof of a fork only if they conflict by themselves: one height and two blocks, a child that names another parent, or a term that falls as the height rises. The last
catches a rollback, since a restarted leader never leads the term that it woke in. So the first and last certificate of each term are enough to judge an old one, and a peer can check the pair without trusting anyone.
Looking each old certificate up in the kept blocks would reach further back, at a disk read for every switch after every restart.

The controllers that hold the true branch could not tell that they did: the others' certificates are merely higher. They now answer such a certificate with their own head, before they fetch anything.
Without that, `TestBothBranchesOfAForkHaltUntilARecovery` fails.

A peer's certificate is not searched for forgotten votes outside the probe. It adds nothing for an honest controller, whose peers have answered that already.

## Wrong guesses

- My first simulated rollbacks were all noticed, even with the rule taken out. The lost votes were still on their way to the peers that had been down. The scenario now waits two seconds.
- I had a start sync at once, to write its watermark. That one sync reshuffled the simulator's schedules, and an overload test fell from 941 to 709 reports a second against a bound of 750. Its seed is lucky: eight seeds
  gave 744 to 941 without the change. The sync was not needed, as the first vote brings one.

## What is left

[docs/guarantees.md](../docs/guarantees.md#old-disks) lists what still goes unnoticed. A fork is also missed if all who could compare have since restarted and written a checkpoint, or if both branches
are of one term and the witness comes after the 512 newest certificates. The switch that lost its receipt still says so in its log.

## Details at 0dd39ee7

### The evidence of an old disk, and of a fork

| Evidence | When |
|---|---|
| Its *watermark*: the number of its newest vote, kept in memory outside the data folder | At every start, until the machine reboots. The file is in `$RUNTIME_DIRECTORY`, which the package's service sets, or else in `/dev/shm/cairn-UID`. In a container, mount the host's memory there. A file from an earlier boot is ignored. |
| Its peers, who keep its newest vote | At every start. Four of the six must answer, or five if there is no watermark. Five always include a sound signer of whatever it helped to save. |
| Whoever was told "saved": switches, mirrors, copies, clients and `cairnctl` | Whenever they connect, and readers once a second. Each shows its newest certificate. If that is of a later epoch, the votes of three members in it, or five after a recovery, stop all who are still in the old one. |

A watermark knows only of the votes that were cast under it, so the folder names its machine and its watermark:

| The folder is started | Then |
|---|---|
| with another path or `$RUNTIME_DIRECTORY` | It deletes its old watermark, and needs five answers. |
| in another boot, and with another `/etc/machine-id` or as a copy of its files | It has moved, and must rejoin. A copy is known by the folder's time of birth, which ext4, XFS and Btrfs keep. Machines that share the id, with a clone of the whole volume, pass for one. |
| in another boot, with no such id, as in most containers | It needs five answers, and `vouch` has no effect. After a recovery, each controller that the order removed counts as an answer, so keep those stopped. |

A fork, which takes more than two faults, shows in these ways:

- A switch that finds a saved report missing shows its certificate at once.
- A switch that names another block than one of the last 524,288, which a controller has seen since its start or still keeps, is asked for its certificate at once. Each controller also samples one idle switch a second.
- An old certificate of the same term shows a fork only while a controller still keeps that block.
- Controllers compare their lists of controllers, and the certificates on both sides of each change, before a start's first vote and once a second while they are not connected.
- A certificate of an epoch that has ended halts a controller whose view is of that epoch. It halts the others only if all its signers are still members, so retired keys cannot.
