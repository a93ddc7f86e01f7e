# dial-caught-by-power-cut

**Found by** the model that checked the promises on separate machines ([checker.md](../checker.md)), and, for the proxy, a tester (a model). **Half of it is open.**

**How it showed.** With two of a switch's homes down, it did not use its third for 3.3 s. That home had lost power while the switch stood in its queue of handshakes.

**Cause.** A handshake whose hello has been acknowledged sends nothing more, so it learns nothing when the machine returns. A waiting report hurried only dials that had not begun.

**Fix.** That of [only-silent-homes](only-silent-homes.md). A switch whose report waits gives up a spare handshake and dials again, which a returned machine answers.
[refusing-home-not-probed](refusing-home-not-probed.md) was the same mistake for a connection that was already open.

**Test.** `TestASwitchWhoseHomesAreAllSilentIsPressing` in `agent`. The run with real power cuts has not been repeated.

**Open: a proxy that acknowledges and holds.** If a switch's last connection goes through a proxy that takes its bytes and passes nothing on, the kernel sees nothing wrong. The switch tries another controller only after 10 s, and gives the connection up after 20.
`TestASwitchWhoseLastConnectionIsHeldTriesAnother` in `reporter` is marked as expected to fail.

Trying another controller sooner is one constant. But in a boot most switches have one home that says nothing for seconds, and each would add a fourth handshake. To tell the two apart, a home has to say that it has a report
which it cannot save yet. That is a change of the switches' protocol, and has not been tried.
