# new-mac-stops-constrained

**Found by** the model testers who drew up the list of bugs.

**How it showed.** A new `to_mac` alone lost a constrained service's packets.

**Cause.** The service gets a new number, and is the old one's heir. An heir with constraints was left no old path, even one that met them.

**Fix.** The old path stays if the heir's constraints allow it.

**Test.** `TestAConstrainedServiceThatGetsAnotherLastSwitchDropsNothing` in internal/controller/forwarding, and the case of this name.
