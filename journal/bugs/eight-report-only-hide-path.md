# eight-report-only-hide-path

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** Two leaves were joined by nine spines at one cost. Eight had agents that only report, as in a migration. The ninth had its links up and its gates open. A service between the leaves was still down after 30 s, with "its first switch drops it", and 0 of 20 packets arrived.
It showed in 2 of 2 runs. With seven such spines it carried in 1 control. So it did in 1 run with eight, where the good spine's port sorted first.

**Promise.** Traffic is dropped only with no route or firewall, and a report-only switch is just never on a path (P111, P115). The reference's limits do not have this bound.

**Class.** lasting drop, by plain use.

**Cause.** `Network.Clear` in `internal/state/lawful/search.go` makes at most `maxSearches`, 8, and each search learns only of the switches on the last route. By the code, Linux routers in the plan count the same. The links that take no labels are known beforehand, so one search without all of them would do.

**Fix.** A ninth search avoids every link that is shut either way. It reads all the links, so it does not come first. A way that needs a link which is open in only one direction is still missed by then.

**Tests.** `TestAPathIsFoundPastAnyNumberOfSwitchesThatHaveNoGate`, and the case of this name.
