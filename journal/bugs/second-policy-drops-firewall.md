# second-policy-drops-firewall

**Found by** a reviewer (a model).

**How it showed.** `plan draft --policy west,east,firewall --policy west,east,core` dropped the first without a word.

**Cause.** Each flag replaced what the one before had set.

**Fix.** A draft refuses two flags that decide one policy, service, switch, port or controller differently, removals included. The commands that found, change or repair refuse two values for a flag that takes one.
`--unwire` with `--wire` stays, as that is how a cable is moved.

**Test.** `TestTwoFlagsCannotSetOneThingDifferently` in internal/cli/operate, and `TestAFlagThatTakesOneValueRefusesASecond` in internal/cli.
