# feigned-overload-pins-switch

**Found by** the security review (a model), by reading.

**How it showed.** Two homes said again and again that they were overloaded, and dropped every report. The third was out of the switch's reach. The switch's report was not saved in two simulated minutes, though it could reach four honest controllers. A switch with neighbours would poll through them after 5 s.

**Cause.** A switch keeps to its homes for as long as f controllers ask for quiet, and f may lie.

**Open.** To believe that word for only six tries, in `courier.order`, passes the reporter's tests. No drill was played with it.

**Test.** `TestTwoLiarsThatFeignOverloadCannotKeepASwitchFromTheOtherControllers` in internal/switches/reporter.
