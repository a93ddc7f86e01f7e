# paused-bridge-reads-as-loss

**Found by** CI, which refused a release. It is a bug of the lab, and no user could meet it.

**How it showed.** On a busy machine `TestDrainingALinkFirstMakesUnwiringItLossless` lost 418 of 1,445 packets during its drain. The test printed one agent's log, which showed slow commits and nothing wrong.

**Cause.** The lab's bridges forward in user space, in the daemon's main thread, and each port is a packet socket with the kernel's default queue of 208 KiB. That holds about 256 probes, or half a second.
Stopping the firewall's daemon for 0.9 s, with no change of any rule, lost 398 of 947 packets, and the kernel counted 400 drops on its two sockets. A bridge that stalls for under 1.5 s drops no link, so no agent logs anything.

CI's output cannot prove that this is what happened there. The size of the loss fits, and the one log has no sign of a fallen link.

**Fix.** The testbed gives each port's socket a queue of 16 MiB, through a copy of the daemon's descriptor. The default is one setting for the whole machine, so the lab leaves it alone.
A step that loses packets now says when they were sent and how far they got, and a test that fails prints the last warnings of every agent, bridge and controller.

**Test.** `TestAPausedBridgeLosesNoPacket` in lab/ovs sends 1,000 packets at a bridge that is stopped. With the default queue it lost 559.

**Cost.** The lab needs Linux 5.6, for `pidfd_getfd`.

**Wrong guesses.**

- That a path was broken before it was made. With deep queues, two steps lost packets in ten runs of the package while bridges, their databases and the controllers were stopped at random for up to 2.5 s.
  One count may have come too early. The other led to [a real bug](late-turn-finds-rules-swept.md), which needs a longer step than CI's seems to have been.
- That the queue explained the losses under overload, too. Those came with no drop at any socket: see [flaky-tests](../flaky-tests.md#real-bridges-on-a-busy-machine).

**Not covered.** The first two are now [sweep-outruns-packets](sweep-outruns-packets.md), and the third is [gate-opens-before-mtu](gate-opens-before-mtu.md).

- Packets that wait in a bridge until their path has been left and swept are dropped. With a bridge stopped for 6.5 s across a move, that happened in 7 of 16 trials. Slowing the probes while some are missing did not help, and was taken out.
- By reading: the sweep waits a second from the last chance to decide a turn, and not from its report. So after a slow commit it can follow a turn closely, while a starved bridge's cache still sends packets the old way.
- By reading: a new link may carry a service before its agent has raised its MTU, if the bridge's database stalls. Only full-size packets are lost, and only until it has.
