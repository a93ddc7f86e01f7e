# abandoned-order-erases-saved

**Found by** the tester of the operator's tools (a model), by following the steps for a lost site on real controllers, with one slip.

**How it showed.** An order was drafted with no loss, and sent to the operators. The site came back before they had signed, so the survivors were
unsealed, and the cluster certified a new policy. The operators had not heard, and signed their copy. One new controller applied the order and
started. The running controllers took the order from it, and dropped every version since the seal. The policy was gone from fresh reads and from
their disks, and nobody had passed `--accept-loss`.

**Cause.** Only `recover apply` refuses a folder that is past the order's version or whose seal was lifted, and a new controller's folder is
neither. A running controller follows a signed recovery from any peer, or from its trust file, with no look at its own head. The signatures do
not cover whether a loss was accepted.

**Open.** `TestARunningControllerKeepsWhatAnAbandonedOrderWouldLose` shows it.
