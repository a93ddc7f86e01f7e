# removed-controller-strands-four

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Class:** stop.

**How it showed.** With two down, c7 was removed, and it alone saw the change certified. It was restarted, and exited at each start. The four others stayed in the old epoch, one vote short, although they were a quorum of the new one.

**Cause.** The trust file gets the new roster as soon as the controller has the certificate, and a start refused a key that the newest roster lacks. A controller that was left running would have passed the news on.

**Fix** (another model). A controller that the newest certified change has removed calls the new roster's members before it refuses to start. It is the meeting that every start has, and needs no folder and no port.
It exits with the old message once f+1 of them say that they are in the new epoch. One of those is sound, and tells the rest.

| Option | Why not |
|---|---|
| Start in full, as "not a member" | A removed controller that nobody disabled would serve stale reads for ever, where it now fails in plain sight. |
| Save the trust file later | The data folder has the change too, and nothing says when it is late enough. |
| Stop at the first member that has heard it | That one may lie, or crash. |

One that an order has removed is not concerned: the operators carry an order to its members. Nor is one whose trust file has a later epoch still, since a quorum of the epoch between has voted.

**Tests.** `TestARemovedControllerPassesItsRemovalOnBeforeItRefusesToStart`, and `lab/cases/saved/removed-controller-strands-four`, which was right three times of three. The replica is unchanged, so the simulator and the models are too.

**Cost.** A removed controller that reaches fewer than f+1 members waits, with one line in its log, where it used to exit. If it is never started again the four still wait, but then three of seven are down.
