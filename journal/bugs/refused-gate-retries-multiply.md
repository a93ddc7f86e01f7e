# refused-gate-retries-multiply

**Found by** the tester of the fixes to links and gates (a model), by reading the writer's loop, and then on real bridges.

**How it showed.** A full table refused one gate while another stood. The agent is to try again each second. After 50 s it made 122 tries in 10 s, each with an error in the log, and the rate kept rising.

**Cause.** Each refusal started a timer, and so a chain of tries, of its own. Since gates had a lease, the monitor's word of each renewal brought one more try, and so one more chain every 3 s.

**Fix.** One timer serves all the work that was refused.

**Test.** `TestRefusalsDoNotMultiplyTheTries` in agent/ovs.

**Cost.** None.
