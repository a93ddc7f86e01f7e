# A trial of the eighth release

A tester (a model), who wrote none of it, used the real programs of this release and of 5be4ffd7, from the manual. Each cluster had seven controllers and three toy switches, on three cores of a busy machine.
Each trial ran once unless it says otherwise. No latency was judged, no controller lied, and no real bridge or package was used.

## Finds

All seven are fixed. None lost a confirmed write in a run.

| Bug | Class |
|---|---|
| [seal-on-bare-mount-point](bugs/seal-on-bare-mount-point.md) | A recovery from old copies says that it loses nothing. |
| [deleted-lock-lets-others-in](bugs/deleted-lock-lets-others-in.md) | A running controller can be sealed. |
| [archive-needs-its-trust-file](bugs/archive-needs-its-trust-file.md) | An archive stops for good, or its mirror does not start. |
| [removed-key-called-unreachable](bugs/removed-key-called-unreachable.md), [service-watch-hides-removed-mirror](bugs/service-watch-hides-removed-mirror.md), [old-draft-called-safe-to-repeat](bugs/old-draft-called-safe-to-repeat.md) | A lasting refusal looks like a passing fault. |
| [history-omits-finalize](bugs/history-omits-finalize.md) | The record does not say what a change did. |

Two were a check that one caller made and its siblings did not. Another was hidden by a test that asked again until the answer was right.

## The upgrade's promises

In the longer trials an application put a new service about twice a second, by the old and the new `cairnctl` in turn, and an old agent added a flow each time. I compared their receipts with the view at the end.

| The manual promises | Tried | Result |
|---|---|---|
| The cluster goes on working, and going back loses nothing | Forward, back and forward, by stops and by kills, with the mirror; changes of the plan from both desks; a finalize, and a kill of all seven just after it was begun | All 243 confirmed puts and 246 flows were there, and the archive had no gap. One put failed, unsent, while all seven were down. |
| Finalizing is refused until all are ready | Seven old controllers; one; old mirrors; a draft from before a change of members | Refused each time, with names. `--force` passed only what the table allows. |
| An old controller that is left behind halts, and an old mirror turns stale | Both, also restarted, and on an empty disk | So they did, and said why. Once upgraded they caught up. Two archives had no gap, and a watch went on across it. |
| The old release refuses later data | A folder, a backup and an archive | Clear errors. The checksums of the folder and the archive did not change. |
| A crash around the move is safe | All seven killed during `plan apply`, and two started again as old, 36 times | 23 found the move on every disk, and 12 ended under rules 3. In one no disk had it final, and it then committed. No confirmed put was lost, and nobody was convicted. |
| A recovery in between | Three lost of a mixed cluster; a new desk, an old and a new signer, old and new newcomers | Nothing lost. The manual says to finish a recovery first, and it worked all the same. |
| The way back after finalizing is a recovery | Old programs alone, from an earlier backup | It worked, and named the lost finalize. The old mirror refuses its archive, as stated. |
| An old `cairnctl` does no harm afterwards | Reads, puts, drains, a draft, a signature, a recovery's draft | Puts and drains work. The recovery's draft is refused with the cause. |

## What else held

- **Must not stop a controller:** `chmod`, `chown`, `tar` with and without `--atime-preserve`, hard links, copies of segments beside them, `lost+found`, a bind mount of the folder on itself, a remount, and deleting the kept blocks.
- **Kept blocks** were put back from an old copy on five running controllers while the archive was away. It still got every write. A controller's trust file that was put back two epochs did no harm.
- **An archive's volume** was mounted over, unmounted and put back under a running mirror. `history` and `why` named what they lacked or failed, and the gap was filled.
- **Backups** fail on a full disk, at a device, and for a paused or stopped controller. A backup that is cut short fails `inspect`.
- **Clocks** a day ahead and six years behind, on agents, desks and the mirror, changed no answer. Only tokens and `drain` refuse, and name the clock. Steps of five minutes on up to three controllers stopped no write, nor did one with two others down.
- **A restarted writer** kept its order under rules 4. The seventh release's client passed its own, weaker case there.
- **HTTP:** `HEAD`, `OPTIONS *`, ranges, `100-continue`, chunks, HTTP/1.0 and 2, an absolute target, `gzip;q=0` and the case of types and names.
- `audit` of a stale view exited with 3, the four times that I tried it.

## Leads

- By reading, a process that was built with the seventh release's client signs no runs. So its last writes may still apply after its successor's, even once the upgrade is final.
- A backup can be written into the data folder as `snapshot` or `seal`. It succeeds, and the controller then stops.
- `inspect` passes a backup with bytes after its end.
- `status` with a removed key says "NOT KNOWN from here" above the real cause, and `recover draft` gives only `tls: bad certificate` or a broken pipe.
- A linearizable read of a mirror that the controllers refuse says that it "needs 1 controllers", and not why.
- The mirror compares `Origin` with `Host` as text, so a proxy that adds `:80` gets 403 from a browser that sends no `Sec-Fetch-Site`. Two spaces after `Basic` get 401.
- An old controller that halted at the move shows nothing of that in its folder, so `inspect` and the old `backup` pass it.
