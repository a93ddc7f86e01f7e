# swap-by-apply-loses-room

**Found by** a model, as a tester who wrote none of the code, on the real programs and Open vSwitch. 17bc9f12 has it too, as for any new VLAN. **Area:** applications.

**How it showed.** Two lines of 45M carried traffic on a link of 100M, and an order of 40M waited. `service apply`, without `--prune`, swapped the two lines' far VLANs, and printed `changed 2, removed 0`.
The waiting order took the room of one line, which stayed down as `no_capacity`. Moving both to unused VLANs keeps their room.

**Cause.** `ordering.visit` breaks a cycle by removing a service and putting it again. `transaction.keepRight` ends a service's right to room at its removal, even if the same write puts it back. So it returns as the newest.

**Fix** (another model). Under rules 5, a put inherits the right of the service with its name that the same write removed. `apply` and its dry run refuse an exchange that would part those two for a service with a bandwidth.

**Test.** `TestARightFollowsItsServiceAndHeedsOnlyItsFirstSwitch` in internal/state/view, `TestAnExchangeTooLongForOneWriteIsRefused` in internal/cli/provision, and the case `saved/swap-by-apply-loses-room`.

**Cost.** A cycle of over 255 services with bandwidths takes two files.
