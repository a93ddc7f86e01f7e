# Late is not lost

Every part of the protocol made up for lost messages on a timer of its own, counted in heartbeats. On a full trunk each timer fired for messages that TCP still held, and so
[congestion outlived its fault](bugs/congestion-outlives-fault.md).

Now the timers are stretched by one measure, in `internal/replica/lag`: how many pings a peer is behind. With no lag the schedules are the old ones, so failover and the worst delay are as they were.
[journal/late-is-not-lost.md](late-is-not-lost.md) has the rules. The options below were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Repeat only after a new connection or a dropped outbox | A receiver also drops what it has no room or budget for, or what is of a term that it has not reached. The sender sees none of that. |
| Count messages, and have pongs return the count | It misses the same drops, and a duplicate hides a loss. |
| Repeat once the peer has answered a ping sent after the message | Nothing acks an ack, and a batch takes about three round trips to become final. Each ack would go three times, and trunks that are half full would stay full. |
| A back-off for each timer | The first repeats are the costly ones, since new batches keep coming. |
| **Wait four to eight measured round trips, for each peer** | Chosen. |

Three details matter:

- **Bulk has its own queue.** A trunk with a short queue leaves pings quick while the connection for bulk holds seconds of data. So a ping follows the bulk on that connection, until one is answered.
- **Repeats also wait for the quorum's lag.** If a quorum is slow then nothing becomes final, and repeats would fill the trunks that are still clear. Fetches go by the holder's lag alone, as one quick holder is enough.
- **The lag has a limit.** A peer whose answers are all lost may still hear us, so it gets a repeat every 128 heartbeats.

**What a liar gains.** By answering late it is sent and asked less. It cannot lengthen a quorum's lag, or put off a request to a peer that answers promptly. By answering early it gets the repeats that it always got.
As an owner it can have its batches of earlier terms kept for 41 heartbeats in place of 10, and add one window to them in each term.

**What it costs.** When honest controllers take over a heartbeat to answer each other, a batch that a lying owner withheld is fetched up to f+1 round trips later than before.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Late and lost messages

Messages can be lost, as when a connection is replaced, so whatever is slow to take effect is sent again or fetched. But a copy of a message that is only late lengthens the queue that delayed it.
Pings wait in the same queues, so they tell the two apart. A peer's *lag* is the number of heartbeats by which its answers trail the pings, up to 31. After long batches or catch-up data, a ping follows on their connection too.

| What | To a peer with no lag | To one that lags |
|---|---|---|
| Batches and acks are repeated | after 1, 2 and 4 heartbeats, and then every 8 | after four to eight round trips, which is 8 to 128 heartbeats. No peer counts as quicker than a quorum. |
| Cuts are repeated | at each heartbeat | the same |
| A missing batch or block is asked for | from f+1 holders at once, at each heartbeat | from one holder after a round trip, and from one more after each further one. A lag of one is not waited for. |
| A batch is served again | after a heartbeat | after four to eight round trips |
| A new term's batches are sent | whole, unless the peer has acked them | as ids. A batch that arrives a term late is kept for its new id, up to a window from each owner. |
| In catching up, a second peer is asked | after 100 ms | four to eight round trips later. Its own answers have that much longer too. |

Honest controllers that answer each other within R have no lag, so none of this adds to the times above. A liar that answers late puts off only what it would be sent or asked itself.
Votes, handovers and complaints are repeated at every heartbeat, but only the newest, so they do not grow with the delay.
