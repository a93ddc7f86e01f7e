# refusing-home-not-probed

**Found by** the tester of the controllers (a model), with seven real controllers, each in a network namespace of its own behind a router that drops packets, and 600 agents.

**How it showed.** c6 is cut off from its peers for 2 s, so it refuses reports as stale, and the switches save them through their other homes. Then it loses power, and
returns. As soon as all seven are ready, c3 and c4 are killed. Five controllers are connected, yet the switches that c6 had refused, and whose other homes are those two, wait
3.7 to 4.6 s, in both of two tries. If c6 loses power without having been cut off first, the longest wait in three tries is 0.8 s. It first showed after
c6's link had been congested.

**Cause.** A refusal as stale pauses a home until it sends `Resume`, or for 20 s, so the agent writes nothing to it. The connection's `transport.Watchdog` looks only after a write, and only a
look changes the probes from 7 s to 1 s. So the dead connection counts as a home until the idle probe finds it, although switches.md says that probing starts after 1 s while a report
waits. Three homes seem in reach, so the switch is not starved either.

**A wrong guess.** The first runs showed waits of over 6 s. The tester's `Dial` returned a wrapper round the TCP connection, on which the agent cannot set its probes, so Go's 15 s applied.
A driver that wraps its connections meets that too.

**Test.** `TestAWaitingSwitchLooksAfterAHomeThatRefusedIt` in `agent`, and `TestASwitchThatNoHomeWouldHearIsLate` in `internal/switches/reporter`.

**Fix.** While a switch is late, every connection's watchdog looks, whether or not it was written to, and so probes after 1 s of silence. A change that stays unsigned because every home
in reach has refused counts as late too: there was no unconfirmed report then, so nothing knew that the switch waited. In one run of the tester's script, with three such episodes, the longest wait was then 1.2 s.

**Cost.** A timer and two socket options on connections that would have stayed idle, only while a receipt is over 100 ms late.

**Not taken.** A query to the refusing home would show its death too, but would load a controller that is catching up. The kernel answers a probe by itself.

**With no sessions.** A refusal pauses nothing. The tests are `TestStaleHomesAreTriedAtASteadyRateAndAreUsedAsSoonAsTheyAreFresh` in internal/switches/reporter, and `TestADeadConnectionIsGivenUpWhateverWrapsIt` in agent.
