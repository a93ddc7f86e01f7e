# A read that sees everything saved

**The problem.** A fresh read may miss a write that was saved 500 ms before. A program that is told of a write by someone else has no version to ask for.

Asking five controllers for their versions is not enough. A write is saved once one party holds its certificate, and that may be a liar who has told only the switch. No honest controller
need have applied it yet. All that is sure is that three honest ones hold its lock.

| Option | Verdict |
|---|---|
| Put a no-op with a nonce through the log | Not built. Readers could then write, and every read would cost a commit. |
| The client collects five locks itself, and waits for a certificate above them | Not built. It needs the rules for locks, terms and lost memory in the client. |
| Work it out from the lease that a poll already gives | Not built. It is right only if the client knows the promise that the controller started with, and the clocks run alike. |
| The controller waits for its own next confirmation | Built. |

A controller already proves, for each ping, that it has missed nothing saved before that ping was sent, and its freshness is that time plus the promise. So a barrier only waits for a ping that was sent after the
request came. It adds no message between controllers, however many readers there are, and the simulator's check of freshness covers it.

The client takes the median of the first 2f+1 answers. The highest could be made up, and the lowest could be old. The highest of only f+1 is new enough, but again could be made up.

An older controller would ignore the request's new field, and give an ordinary answer. So the reply says that the barrier was passed, and one that does not is a failure.

Reads share a barrier only if they all began before it did. They gather for 10 ms.

On separate machines in the reference storm such a route took 81 ms at the median, and 167 ms at the 99th percentile; with the ordering by lanes, 86 and 266 ms. Each is one run. Most of that is the wait for the next ping, of which there are 20 a second. Pinging at once
would save about 25 ms, and let readers set the rate of a message between controllers, so it was left.

The drill's checker holds each such read to the first commit at any controller, liars included.
