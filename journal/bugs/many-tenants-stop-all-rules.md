# many-tenants-stop-all-rules

**Found by** a model tester of the fixes for bridges and routers, at f750c924. By then 4d85b00d had fixed it.

**How it showed.** Of 60 services in VLANs of one port, none carried after 20 s, in 2 of 2 runs. The control, with five, passed, and so did 13b75d06. The seeded trial laid none of its 23 services in 3 of 5 runs.

**Promise.** The controllers lay each planned service, and honest ones derive the same rules.

**Class.** hang. The area is ovs.

**Cause.** `compareGuards` did not order a bar and an admission of one circuit and prefix. So the order of a change depended on that of a map, and three controllers seldom signed the same one.

**Test.** This case passed in 2 of 2 runs at f9d500d3.

**Test.** `lab/cases/ovs/many-tenants-stop-all-rules`.
