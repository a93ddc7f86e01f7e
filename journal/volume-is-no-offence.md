# Volume is no offence

Four bugs had one cause: [pause-blames-honest-peers](bugs/pause-blames-honest-peers.md), [slow-link-then-stall](bugs/slow-link-then-stall.md),
[resumed-controller-shut-out](bugs/resumed-controller-shut-out.md) and [honest-holder-banned](bugs/honest-holder-banned.md). The mesh and the budget each fined a peer for how much arrived from it.

The network may delay any message for any time. So whatever an honest peer sends in an hour can arrive in a second, and a rate of arrival proves nothing. Each rule had grown exceptions for the cases that had been seen:
a stale reader, a catch-up that was asked for, a second of grace.

Now a rate limits and never blames:

| Where | Past the limit |
|---|---|
| The connection for votes | It is read no faster. After 250 ms of that it is closed, as what it holds is out of date. |
| The connection for bulk | It is read no faster. |
| The budget | The message is dropped, and recorded as doubtful, so an operator still sees who it is. |

The exceptions went with the offences.

| Option | Verdict |
|---|---|
| More exceptions: after a pause, after a gap in a peer's messages | The receiver cannot see that a link was congested, and a liar can make a gap. |
| Date each frame, and drop the old ones | It needs the clocks' offsets, and a liar chooses the dates. |
| Keep the offence for messages larger than any honest one | A liar then sends honest sizes. |

**What a liar gains.** One that sends only valid or useless messages is never cut off. It could already send nine tenths of the limit for ever. The lab's `flood` holds junk signatures, and is cut off as before.
