# loopback-name-opens-all-addresses

**Found by** a model, by reading the fix of [moved-controller-unreachable](moved-controller-unreachable.md), which brought it in. It was never released.

**How it showed.** With `ip6-localhost:7402` or `c2.localhost:7402` as its address, even under `[listen]`, a controller asked for a socket on all of the machine's addresses.
An operator who had confined it to loopback would have had it open to the network. It was shown in a unit test only.

**Cause.** The rule was "any name but `localhost` that means loopback". Only the machine's own name means one thing here and another elsewhere.

**Fix.** The rule is now that name alone, with any domain or none. It costs nothing. An alias that an operator has put on the loopback line of `/etc/hosts` stays on loopback, as in the fourth release.

**Considered.** A list of loopback names is never complete. Taking only 127.0.1.1 would miss machines whose set-up puts their name on 127.0.0.1.

**Test.** `TestAMachinesOwnNameDoesNotConfineItToLoopback` in internal/controller. Its rows for those two names fail under the old rule.
