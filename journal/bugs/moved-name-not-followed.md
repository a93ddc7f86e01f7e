# moved-name-not-followed

**Found by** the tester of the transport (a model), on real processes.

**How it showed.** The roster named its controllers by a host name. All seven restarted at another address under that name. A running switch saved nothing in the next 60 s, and logged nothing.

**Cause.** The name was resolved only with the datagrams' keys, which last 6 to 18 hours. A session used to resolve it at each dial. Silence was told to the observer only before the switch had its number,
so neither a dead home nor a firewall that began to drop UDP was ever named.

**Fix.** After 10 s of unanswered probes the agent logs that a home is silent, and resolves the name again. It fetches keys only if the address has gone, so a long outage still costs no handshakes. The switch was back after 10 s.
Of a name's addresses, datagrams now go to the one that gave the keys. They went to the IPv4 one, whichever had answered. That was only read in the code.

`cairn-agent` also had no way to ask for streams alone, so it could not work where UDP is barred. It now has `tcp_only`.

**Tests.** Those of agent/silence_test.go.
