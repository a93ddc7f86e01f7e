
**Test.** `lab/cases/ovs/exemption-drops-at-protected-port`.
