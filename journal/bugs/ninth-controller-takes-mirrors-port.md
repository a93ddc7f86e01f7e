# ninth-controller-takes-mirrors-port

**Found by** a model tester of the operator's tools and the clients, at 0359c2ef. The case is in `admitted`.

**How it showed.** In the manual's trial cluster, `cairnctl init net trial --controllers 9`, the mirror that `init` configured stopped with `address already in use`.
It showed in 2 of 2 runs, and 2 of 2 controls with seven controllers passed. In another run `history` and `recover draft` called c9's peer port in place of the mirror, and got a broken connection.

**Promise.** A trial cluster runs as `init` sets it up.

**Class.** promise.

**Cause.** A trial's controllers take ports from 7400 in steps of ten, so c9 has 7480. That is also `config.DefaultMirrorAddress`, which the trial's `mirror.toml` uses (setup/install/trial.go).

**Fix.** That controller starts at 7485.

**Test.** `TestNoTwoProgramsOfATrialShareAPort`, and `lab/cases/admitted/ninth-controller-takes-mirrors-port`.
