# adopt-before-move

**Found by** a tester (a model), before any release.

**How it showed.** With the new package installed and the old agent running, `port adopt eth9 --role tenant` succeeded in silence, and both of the port's services went down.
The dry run then left the port out, so a move would have kept it unfiltered on a switch with an ingress filter.

**Cause.** Only the agent looked for an earlier release's rules.

**Fix.** The first adoption looks too, and is refused. Later ones do not, since listing a large bridge is slow, and a move that has failed halfway may need one.

**Test.** `TestNoPortIsAdoptedBeforeTheMove`.
