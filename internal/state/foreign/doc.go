// Package foreign is what a switch reports of the forwarding that the controllers do not decide: which [Bridge] each of the
// operator's flows is in, and the [Fact]s about ports, bridges and routers that decide a packet's fate and show in no flow.
//
// Only trace and audit read these. Both travel in what every release takes for well-formed: a flow's bridge is its first
// further condition, and a fact is an entry among the switch's conditions.
package foreign
