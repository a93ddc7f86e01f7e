# trace-output-to-in-port

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** A flow output packets to the port that they came in by. None of 20 arrived, and `trace` said "delivered".

**Cause.** The tracer never compared the two ports. Cairn's own rules may turn back, by an action that the driver hid.

**Fix.** Such an output is skipped, and a packet with no other way is lost by it. A service's rule may still turn back, and the driver now describes a flow
as a rule only if it has that action. Other flows show it as `clear_in_port`, which the tracer follows, as it does `output:in_port`.

**Test.** `TestTraceAndAudit` in internal/cli/read, and the case "an output to the in-port" of `TestAuditFindsWhatOtherRulesDo` in internal/state/trace.

**Cost.** None measured.

**Tried, and wrong guesses.** Several tests had the bug built in. Their loops and turns at a firewall were flows that no bridge would carry out, and two
"bypasses" delivered a host's packet back to its own port. They now use flows that do what the test says.
