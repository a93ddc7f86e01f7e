# Delivery in the simulator, and what each rule gains

## The problem

The simulator had stand-in switches, which gave each report to three replicas and were told by the oracle when it was saved. So no seed could replay how reports really travel,
and that code's worst faults were found only by drills of 120,000 switches.

## What runs now

Every simulated controller has the real `delivery.Core`. Two schedules in three run the real reporter on each switch, over a network that loses, repeats and reorders.

The plan was to delete the scripted switch. It stays, and speaks to the real core. Tests of ordering need switches that no agent is: ones that ignore credit, fill every lane with the longest reports,
or put one exact entry before one replica. Their limits are the protocol's own, and a standby's wait would blur them.

One of those tests was replaced. On very slow disks the scripted switches got 941 reports a second through, of 1,000, and with the real core 707 to 825 over five seeds and two sizes of queue, against a limit of 750.
The likely cause is that the old word to resume had made the homes carry different reports, where now all carry the same. No agent has all its homes carry, so the test now has real agents, with the same disks, load and limit.
They get 780: each report is submitted 2.1 times, since the timer runs out in so long a queue.

## What it found

| Found | Cause |
|---|---|
| A link-up took 750 to 810 ms to be certified at its countersigning end, if that one's carrier was dead | It asked only the carrier about the port until its second timer |
| A controller that had been down for 3 s got back 3 of its 15 switches | A standby's receipt looked late, so it became the carrier. A dead carrier now keeps its place. |
| A controller that had not heard of a recovery blamed a switch for its new number | It judged the number by its own old plan. One seed of 2,000 showed it. |
| Among six controllers, a switch whose homes were both stale never settled | Reports went on to the other controllers, but queries did not |
| Among 6 or 12, one that returned while f+1 others were out took seconds to catch up | It waited for them to serve a view that all the rest had dropped. This was older, and the new schedules met it twice in 1,500. |

## What each rule gains

Each row is the whole design with one thing changed, by `go test -overlay`. There are 90 switches at round trips of 25, 45 and 60 ms, a steady load and one burst, over four seeds (`TestDelivery -delivery-seeds 4`).
A cell gives the p99 and the longest wait in ms, from a change until its agent has the proof. Computing takes no time here, so copies cost nothing but their count.

| | The leader and another crash | Two carriers drop reports | Two withhold receipts | 1% loss | Sent; submitted, for a report in the crash |
|---|--:|--:|--:|--:|--:|
| **As built** | 382; 382 | 357; 369 | 301; 442 | 248; 321 | 3.7; 1.3 |
| No standbys | 662; 690 | 624; 650 | 557; 578 | 328; 566 | 1.4; 1.1 |
| Standbys ignore a carrier's silence | 413; 419 | the same | the same | the same | 4.0; 1.2 |
| Standbys do not watch the lanes | the same | 634; 659 | 301; 418 | 326; 435 | 3.8; 1.3 |
| Every home carries | 346; 353 | 140; 150 | 276; 311 | 108; 265 | 3.8; 3.1 |
| A timer of 160 ms, not 240 | 350; 493 | 358; 390 | 221; 311 | 179; 290 | 3.8; 1.3 |
| 320 ms | 447; 462 | 357; 563 | 381; 609 | 206; 358 | 3.1; 1.1 |
| 400 ms | 448; 462 | 357; 665 | 461; 762 | 263; 449 | 3.1; 1.1 |
| A switch goes straight back to its nearest home | 382; 445 | 363; 458 | 347; 628 | 251; 321 | 3.7; 1.3 |

- **Standbys** are what keeps the promise. Having every home carry is quicker still, but each report would take room in three lanes.
- **The timer** cannot be longer: two liars cost two waits. At 240 ms it runs out in a change of leader at these round trips, and a quarter more is sent.
- **Staying away from a failed carrier** leaves 2 slow reports in 8 s. Without it half or all of them are slow.
- **Credit** changes nothing above. While 100 switches send 4,096 flows each to disks of 8 MiB/s, others' link-downs take up to 250 ms with it, and 929 without. The tables take 1.5 s in place of 1.1.
  On the very slow disks, the rate is 722 without it.

## No model

`spec/` has none for delivery. No promise of safety rests on it, since a switch believes only certified proofs. Its claims are about time, which the models do not count.
