# dial-caught-by-power-cut

**Found by** the model that checked the promises on separate machines ([checker.md](../checker.md)), and, for the proxy, a tester (a model). It is two bugs.

## A handshake caught by a power cut

**How it showed.** With two of a switch's homes down, it did not use its third for 3.3 s. That home had lost power while the switch stood in its queue of handshakes.

**Cause.** A handshake whose hello has been acknowledged sends nothing more, so it learns nothing when the machine returns. A waiting report hurried only dials that had not begun.

**Fix.** That of [only-silent-homes](only-silent-homes.md). A switch whose report waits gives up a spare handshake and dials again, which a returned machine answers.
[refusing-home-not-probed](refusing-home-not-probed.md) was the same mistake for a connection that was already open.

**Test.** `TestASwitchWhoseHomesAreAllSilentIsPressing` in `agent`. The run with real power cuts has not been repeated.

## A proxy that acknowledges and holds

**How it showed.** A switch's last connection went through a proxy that took its bytes and passed nothing on. The kernel saw nothing wrong, and the switch tried another controller only after 10 s.

**Cause.** The 10 s kept a boot, in which every switch waits for seconds, from adding a fourth handshake for each. Worse, any newer version that a home proved started the wait again. So a liar that proved versions and dropped
the report kept the switch for as long as it liked.

**Fix.** Only a receipt counts (`reporter/scout.go`). After four times its wait for the favourite, usually 480 ms, the switch dials a scout, and a new one at doubling times. The same holds for a change that cannot be signed, and for handshakes that hang.
The scout's call is a [backup](../backup-calls.md), which a controller lets in only if it could serve it at once. So the controller tells a boot from a held connection, and the switch need not.

**Tests.** `TestASwitchWhoseLastConnectionIsHeldTriesAnother` and `TestASwitchGetsPastItsHomesWhateverTheyDo` in `reporter`. The second has each of three homes down, silent or chattering, in all 27 ways.
`TestASwitchWhoseConnectionsAreAllHeldReportsThroughAScout` in `agent` has real connections, and `TestALongStallBringsFewScouts` bounds the cost.

**Cost.** A dial and a TLS hello for each scout: up to seven in the first minute of a stall. Such a report still misses the 500 ms, as it takes up to a second with the dial's random pause. Its switch has lost f+1 homes by then.
A switch that is booting waits 5 s.

**A wrong guess.** The first fixer thought that a home would have to say that it holds a report which it cannot save yet. That would not have been enough, since a liar can say so too.

**What failed.** At first a switch scouted while all three homes refused it as busy, and `TestBusyHomesGetFewerAndFullerReports` counted the extra sends. Refusals by f+1 homes now put the scout off.
At full size, scouts after 2 s of a boot, and scouts that were redialled through an outage, [slowed both](backlog-after-outage.md), although few were let in: the dials themselves cost the simulated switches too much.

**With no sessions.** The tests are `TestASwitchWhoseHomesAreGoneFindsAControllerWithinASecond` in internal/switches/reporter, and `TestASwitchWhoseConnectionsAreAllHeldReportsThroughAnotherController` in agent.
