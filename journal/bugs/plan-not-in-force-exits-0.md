# plan-not-in-force-exits-0

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** `plan apply` printed `NOT YET IN FORCE`, and exited with 0, while a service went round its firewall.

**Cause.** The outcome of the wait was only printed.

**Fix** (a model). It exits with 3, as an audit in doubt does. With 1 a script would take the change for one that was not certified. A first version also did so if it could not follow a service. That broke `apply-again-crashes`, whose switches have never started, so that still exits with 0.

**Test.** The case, and those in `internal/cli/operate/enforce_test.go`.

**Cost.** A script that stops at any status but 0 now stops there. The cases' own set-ups, which change policies while switches hear nothing, accept 3.
