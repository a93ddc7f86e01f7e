# Counting packets on real bridges

## The problem

The drill must show that each delivered packet passed the firewall, and that none looped. Flow counters cannot: equal totals at
the firewall and at the hosts hide one packet dropped after the firewall and another that went round it, and the counters vanish
with the rules. A TTL shows only loops that last. So a packet socket in every namespace records each packet on each cable, with
the kernel's time, and the packet's first 64 bytes are its identity.

The namespaces have no names. Only a file descriptor and the bridge's processes hold one, and those die with the lab. After
Ctrl-C at 0.3, 1.2 and 6 s no process or folder was left; after `kill -9`, only folders.

## Four ways in which the count was wrong

1. **It missed loops.** A test put an operator's loop on the bridges, with `dec_ttl`. The census saw 1.8 million packets and no
   loop, since the TTL and checksum were part of the identity. The drill had already reported "0 looped" with that flaw. Cairn's
   own rules do not change the TTL, but only a test that the count can be non-zero showed it.
2. **It found bypasses that never happened.** On two busy cores the drill reported 1 bypass and 2 loops in 63,780 packets, and the
   scenario tests did likewise. We printed the packets. In the tests all were TCP resets from closing the connection, with IP
   identifier 0 and identical to the byte. We had expected copies, but one after another, and split them by time. Three in flight
   together read as one that visited each bridge three times and two that came from nowhere. Leaving resets out would have made a
   class of packets that nobody counts. Instead each sighting now names its cable, and continues the oldest journey that stands at
   the cable's other end. No two deliveries can share one visit to the firewall.
3. **It was read too early.** One test counted while the taps still ran, and a host's tap was ahead of the firewall's. Final counts
   are now taken after the taps stop, and a live path counts only if its chain is whole.
4. **It mixed up copies at the bridge next to the firewall.** A drill again reported 1 bypass and 1 loop, in 81,433 packets. A path such
   as `w1 wa fw wa m1` comes to `wa` twice. With one reset back from the firewall and its copy on the way there, the oldest journey
   took the copy's trip, and read `wa fw wa fw wa`, while the copy read `w1 wa m1`. Closing 450 busy connections gave 30 and 14
   such bypasses in two runs, and all that we printed were TCP. Now a sighting prefers a journey that has not crossed its cable yet, and the same
   load gives none.

## Timing an outage

TCP waits at least 200 ms to send again, which is longer than the outage. Timing from the `ip link` command would count the start
of a process. So the figure is the gap in a stream of probes 2 ms apart, from sending the last that got through to the arrival of
the next. It overstates by at most one interval and one crossing.

The first schedule cut the next link 300 ms after a repair. Paths go back only at their review, up to 2.6 s later, so it usually
stopped counting losses before the move onto the repaired link. It now waits for that move.

One run each, with two liars, on a 32-core machine at a load average of 65 to 110, so the times are pessimistic:

| Round trips | Delivered | Bypassed, looped | Loss of carrier (18 cuts), median and worst | One way (6 cuts) | Lost at 24 repairs | Bypassed with the check off |
|---|---|---|---|---|---|---|
| none | 174,819 | 0, 0 | 77, 145 ms | 414, 488 ms | 0 | 4,356 of 14,665 |
| 10, 20, 25 ms | 172,251 | 0, 0 | 160, 240 ms | 518, 583 ms | 0 | 16,397 of 16,785 |

## The order of the attack

A controller that forges a link is convicted, and then no switch keeps it as a home, so it can push no more rules. The liars
therefore push rules first and forge later. They are chosen among the homes of the short cut's two ends, since other controllers
have no connection to those switches and the attack would fail for the wrong reason.
