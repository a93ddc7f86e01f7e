# An archive with no gap

Superseded in part by [filling-gaps.md](filling-gaps.md): an archive now goes back for what it leapt over, and controllers keep blocks until it has them.

**The problem.** An archiving mirror that was stopped for 3 s lost versions for good, in 6 of 18 tries on a busy machine. So did one that was
down across a rolling restart. Writing the failing tests showed five ways to the same loss:

| What happened | Why it leapt |
|---|---|
| The mirror was paused | Two seconds without progress meant "stuck", whoever's fault that was. |
| It was cut off from everyone | The same. A view could not have been fetched either, so the leap only came after the heal. |
| Five controllers lacked the blocks and two held them | "No more than f are left to ask" was taken for "gone". That is right for a lagging controller, which only needs to be current. |
| The last blocks of an epoch took over 3 s | A second timer, in the mirror itself. It also asked only the old epoch's members. |
| Every controller had restarted | They kept blocks in memory only. |

## Where controllers keep blocks

| Option | Verdict |
|---|---|
| Keep old segments of the write-ahead log | Not built. It writes nothing twice, but the log holds forks, votes and uncommitted blocks, a block and its certificate may lie in different segments, and its records were about to change with the ordering. |
| Save the blocks in memory at a clean stop | Not built. A crash of all seven, as in a power cut, is the case that matters. |
| Keep them until every mirror has them | Not built. Any reader could then fill the disk. |
| A log of final blocks of its own, bounded in bytes | Built: `internal/blocklog`. |

It has no index. A file is named after its first block and is 4 MiB long, and a request reads whole files, which costs about as much as sending the reply.
So a start reads one file.

No commit waits for it: it is written four times a second. That leaves a hole after a crash, in the same place on all seven if they crash together.
Two rules close it. A start copies the final blocks out of the write-ahead log again, and a checkpoint flushes the copy before it trims that log.

The size is a guess at what an operator needs, 512 MiB. On the reference network it fills at 0.32 MB a second at 800 updates a second, so in 27 minutes. In a storm it is about 1 MB a second.

## When to give up

An honest controller that holds the blocks and is restarting looks just like a liar that will never say "gone". No rule can wait for the first and not
for the second, so the wait has to end. The follower now leaps when all have said "gone", or a minute after f+1 have. It counts only the time in which it was
running: a gap between two polls counts for a second at most. Silence alone is never a reason.

Leaping at once and filling the gap later would need no such wait. It was not built, because the archive's files are in order of version, and every search relies on that.
The price is that the mirror is stale for that minute, in a case where it has already been away for longer than the controllers keep blocks.

Certified blocks that do not replay used to cause a leap too. That means a mirror of an older release, so an archive now stays stale, and says why, until it is upgraded.

On real processes, at 1,500 updates a second: six pauses of 3 s, a kill of the mirror, a rolling kill of all seven controllers and then a kill of all at once left no gap in 10,000 versions.

## What is left

- After a recovery a mirror still leaps. The version that is kept may have only a lock, and a run of blocks must end in a commit certificate.
- A kept version whose only certificate in the archive is a later block's, which the recovery gave up, cannot be proved to a client. The read fails.

## A wrong turn

Once blocks were streamed one by one, each came with its own certificate, which on a quiet day is about a third of the log. Letting 32 blocks share one (c8d4844)
made that last case the usual one, and two tests of recovery failed. It was reverted.
