# liar-blames-through-mirror-alert

**Found by** the tester of the operator's tools (a model), with a real Prometheus, while trying to break the fix of [liar-invents-up-series](liar-invents-up-series.md).

**How it showed.** One controller served `cairn_mirror_offences_total` for two honest ones. `CairnLiedToMirror` fired at once for each, saying that it had given a mirror a false answer.
The cluster had no mirror.

**Cause.** The rules about mirrors take their series from any job, the controllers' too.

**Test.** `TestTheMirrorsAlertsTakeNoControllersWord` in internal/controller. It only reads the rules' selectors.

**Fix.** The mirrors' rules take no series from the controllers' job. It costs nothing, but a mirror must be scraped under another job, as the controllers' rules already needed.

**Tests.** `TestTheMirrorsAlertsTakeNoControllersWord` in internal/controller, and "a controller cannot speak for a mirror" in deploy/alerts_test.yml.
