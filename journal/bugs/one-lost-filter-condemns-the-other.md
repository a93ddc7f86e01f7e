# one-lost-filter-condemns-the-other

**Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** An empty ingress filter at a firewall moved another tenant off that firewall, which ended its connection. A service with no filter was called down while its packets arrived.

**Cause.** The agent reported one condition for both filters.

**Fix.** A lost ingress filter is reported for each port that it serves, and stops only that port's services. The encoding already allowed a port.

**Test.** `TestALostIngressFilterIsReportedWithItsPort` in agent/internal/bridge, `TestAServiceWithNoPathIsToldWhatIsInTheWay` in internal/query/census, and the case `traffic/one-lost-filter-condemns-the-other`.

**Cost.** Until a switch's agent is upgraded, new controllers still take its lost ingress filter for the waypoint's, and do not call that filter's services down.
