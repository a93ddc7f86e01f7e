# unmet-services-block-admission

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/unmet-services-block-admission`.

**How it showed.** 130 constrained services with no lawful path, whose ingress had rebooted, kept every later constrained service with a bandwidth from starting.

**Cause.** They were lenient for ever, so were never refused, and used up each round's bound.

**Fix.** Services that have a right to room have a bound of their own, and take turns within it. Ten seconds after the boot they are refused like any other. One that has long had only some of its rules goes last.

**Tests.** `TestServicesThatCannotBePlacedHoldUpNoOther`.

**Cost.** A round can lay twice as many.
