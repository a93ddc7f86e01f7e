# Counting the controllers that really vote

Two controllers' disks were frozen. Each went on pinging, answering status calls and following the others' certificates, so it stayed
fresh and in the phase "voting", and `status` said that two more could fail. The maintenance runbook then stopped a third, and all writes.

Every signal that health used was a proxy for voting. The options, of which only the last was built:

| Signal | What it misses |
|---|---|
| The controller's own word on its disk | A liar, a vote that is lost on the way, a processor too slow to vote |
| Answers to pings, which wait for the disk | A controller that answers and does not vote |
| The signers of certificates | A certificate has only the five quickest, so a healthy far site would never count |
| **Prepare votes as they arrive at each peer** | Nothing that we know of, since idle blocks make everyone vote twenty times a second |

Commit votes would not do: a far controller often has the certificate before it could cast one. A vote counts only if its block was not
final a second ago, or a disk that takes 3 s for each sync would pass. Absence is timed by a clock that runs only while blocks become
final, so an outage or the observer's own pause makes nobody absent. That clock stands still when three disks hang, so a controller also
times its own write, and names the cause.

`status` discounts a controller once more than f fresh peers miss its votes. With fewer, two liars could make the margin look smaller, and
block maintenance for ever. A liar that votes today can still stop tomorrow, which no measurement can foresee.

The same votes show who lags, which is how a slow home's switches are sent elsewhere: see [overload.md](overload.md).
