# feigned-overload-pins-switch

**Found by** the security review (a model), by reading.

**How it showed.** Two homes said again and again that they were overloaded, and dropped every report. The third was out of the switch's reach. The switch's report was not saved in two simulated minutes, though it could reach four honest controllers. A switch with neighbours would poll through them after 5 s.

**Cause.** A switch keeps to its homes for as long as f controllers ask for quiet, and f may lie.

**Fix.** It takes f+1 controllers to keep a switch to its homes, or to have it back off past 800 ms. The word of f counts for the first 3 s of a wait, since a home may be down in a true overload, and not for 30 s after another controller has served the switch instead. So the first report takes up to 5 s, and each later one about 550 ms, as it does whenever no home serves.

**Test.** `TestTwoLiarsThatFeignOverloadCannotKeepASwitchFromTheOtherControllers` in internal/switches/reporter.
