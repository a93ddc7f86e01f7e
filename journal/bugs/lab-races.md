# Three faults of the lab itself

**Found by.** The independent check (a model), in drills on separate machines. See [audit.md](../audit.md).

## Three liars where the schedule had two

**Cause.** Each supervisor finds `leader` and `next` for itself. It read its own controller's term at or after the fault's moment, and a late one also asked the others after it. By then another supervisor's fault had deposed the leader.

**Fix.** Where there are several supervisors, each uses only the terms that its controllers had entered 90 ms before the fault, and answers that came 10 ms before it. A fault can no longer move its own target.

They can still disagree if the leader changes for another reason in those 80 ms. To rule that out they would have to agree with each other, and the parts take no commands over the network. So the result now checks the aim:
a fault on one role that hit several controllers is a violation that names the lab.

**Test.** `TestALateSupervisorAimsAtTheLeaderOfTheFaultsMoment` and `TestAFaultOnOneRoleThatHitsTwoControllersFailsTheDrill`.

## An outage that never ended

**Cause.** Outages were counted against the founding roster's quorum, even after a recovery had shrunk it to four.

**Fix.** They follow each epoch's roster, from when a controller first entered it.

**Test.** `TestAnOutageEndsWithARecoveryThatShrinksTheCluster`.

## The exit of c6

That run's logs are gone, so its cause cannot be proved. The guess was that the schedule restarted c6 before the operators had applied the recovery. I staged that: kill c6 in a drill, seal its folder, and let the schedule restart it.
It exits at once, as it must, and the drill reports "c6 exited by itself" with no other finding, as it did then. The drill now quotes the last line of an exited process's log in its own output, so the next such exit explains itself.

**Cost.** None in the product.
