# Copies of history, and the room for them

Four cases showed that copies were dropped while there was room, and stopped the service when there was none. No option below was timed.

## Archives that nobody knows of

Controllers keep blocks for those who have signed a claim. An [old mirror](bugs/upgrade-drops-archives-blocks.md) signs none, and a backup holds none.

| Option | Verdict |
|---|---|
| Restart the mirrors first | An instruction, and no help after a restore. |
| Note the old mirror's refused calls | Misses a mirror that is stopped. |
| Keep all until the first claim | The first archive would end the wait for the second. |
| Keep all until each reader's key has claimed | A desk's key never does. |
| **Keep all for a week, behind every known archive** | Built. |

It costs up to half of the free disk for that week, after an upgrade from 4f6cd8d or earlier, a restore, or damage to the index. A mirror that stays away for longer still gets a gap.

## A full disk

A limit of half the room is not enough. It is measured once a second, and a checkpoint may need more than the other half. So the controller's disk is wrapped: a write that fails for want of room deletes a segment and tries again.
The wrapper lists the folder itself, so it works before the log is open, on a disk that an earlier release filled. A failed sync is never repeated, so a file system that reports the lack only then still stops its controller.
On a small disk an absent archive now gets half of the room, where it used to get the whole budget.

## A view that no block leads to

| Option | Verdict |
|---|---|
| Replay from the founding, with the other archive's blocks | Fails if both were trimmed, and brings back what the operator deleted. |
| A second copy beside it | Shares the disk's fate, and is missing just after a trim. |
| **Fetch it from another archive** | Built. Controllers pass the requests on, and the asker checks the proof and each piece. |

An archive answers a controller four times a second, so by arithmetic a view comes at a few megabytes a second. Only the pieces that differ from the newest view are fetched.
A controller that made an archive rebuild a version waits 20 times as long for the next. A lone archive has only [parity](parity-of-views.md) to mend its oldest view from.
