# Delay and partitions in the lab's own code

Not every kernel has `netem`, and a drill has 36,000 connections.

**Delay.** The usual way, a pump goroutine for each direction, would add 72,000 goroutines and their buffers. Putting the
whole round trip on the write side is cheaper but wrong: a report travels through one home and its receipt may come through
another. So writes go through a timer, and `Read` does its own pumping: while it waits for the first bytes to fall due it goes
on reading, with the socket's deadline set to that moment, so later bytes still get their true arrival time. An idle
connection has no goroutine.

On a fake clock every byte takes exactly the round trip. On the real one, in an idle process, a 10 ms round trip took
10.95 ms, which fits Go's poller sleeping in whole milliseconds. The error is never in Cairn's favour. A `timerfd` should
remove it, at the price of system calls charged to the controller, and was not built at first.
Now each delayed packet of a switch, and each event, also sets one of a ring of `timerfd`s that nobody reads. It only wakes the
poller, so Go's timers stay, and with them the tests on a fake clock. The same round trip takes 10.33 ms.

**Threads.** A burst falls on a few regions, so up to 1,000 of its reports are in one process. With three threads there, the
slowest hundredth waited 28 to 70 ms to be signed, which no real switch would. With eight they wait 14 to 25 ms. Running an agent's machine on
the goroutine that read the message, and writing without another, was meant to save a quarter of the switches' CPU. Drills on a shared
machine showed no saving: 3.5 cores before and 4.1 after, with other changes between.

**Cuts.** Closing sockets would tell both ends at once, which no real partition does, and delivering held bytes at the moment
of healing would hide TCP's backoff. So a packet that meets a cut is due again when TCP would retransmit it. Only the isolated
controller enforces a cut, so switches, readers and `cairnctl` need not know. For that it must know which peer is calling
before TLS has run, so lab peers start each connection with their own address. The price is that a plain `cairn controller`
cannot be a peer of lab controllers.
