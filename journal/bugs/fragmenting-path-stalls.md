# fragmenting-path-stalls

**Found by** a model tester, on real processes.

**How it showed.** A hop had an MTU of 1,400, and its ICMP was lost. After 100 new flows nothing more was saved, not even a dark link.

**Cause.** Linux marks datagrams "don't fragment". The full ones were lost at every retry, later reports waited behind them, and small probes were answered, so the switch took its way for sound.

**Fix.** Both ends let routers fragment. Where full datagrams are lost all the same, a padded probe finds that out, and the switch goes by TLS or by its neighbours. See [mending a way](../mending-a-way.md).

**Test.** `TestRoutersMayFragmentDatagrams` in internal/net/transport, `TestALinkDownIsSavedWheneverSomeWayWorks` in lab/sim, and the case `agents/fragmenting-path-stalls`.
