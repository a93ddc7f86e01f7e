# order-misreports-keys-and-seals

**Found by** testers (models), as leads in [leads-disks](../leads-disks.md), [leads-recovery](../leads-recovery.md) and [leads-orders](../leads-orders.md). **Class:** wrong answers of the recovery's commands.

| It said | But | Now |
|---|---|---|
| "It REVOKES" each key that a lost change ended, "unless no reader would be left" | The signers could not tell which removed reader stays. It may be the stolen one. | It names the key that it keeps, from the plan that the order starts with. |
| `reader:...` for a switch's or an operator's key | The kept plan does not know that key's role. | It prints the key with no role. |
| `recover unseal`: "may vote again", and "its evidence is void" | The folder had entered the order, and stays in it. | It says that. |
| `recover apply`: "Nobody votes in that epoch until" | The epoch may be running. | It says "unless that epoch has begun". |

**Left.** One removed reader still stays if no other is left, since an order can add no key.

**Tests.** internal/cli/repair/told_test.go.
