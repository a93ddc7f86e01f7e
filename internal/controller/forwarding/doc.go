// Package forwarding turns the view's services, the operators' and the applications' alike, into changes of the switches' rules.
//
// What it decides is a function of a version and of the time of the version before. A [Deriver] remembers only what
// it could read again from the version, so a controller that has restarted, or skipped versions, agrees with the rest.
//
// # Paths
//
// A service's path is whatever the certified rules say, followed from its first switch. Where it and a better way part
// and meet again, the new side is a detour: its rules are added under labels of their own, and once the switches have
// reported them all, the one rule at the fork is turned into them. Package rule says why every mixture of old and new
// rules is free of loops, and passes its waypoint.
//
// A path is left alone while each of its links delivers, by itself or by its bypass. Otherwise it is repaired at once, by the
// cheapest way round each gap, or failing that by its route. With no route it stays as it is, and costs nothing until a
// link returns. A path that works is moved onto its route at its review. In a storm, few are reviewed, and
// few spare rules are swept. A switch that has booted gets its lost rules back, which joins the rest of each path again.
//
// # Late decisions
//
// A switch may take a decision at any later time, though never after a newer one. Three rules make that harmless.
//
//  1. A step names the rule that it replaces, and the agent skips it if it has another by then.
//  2. Traffic is turned only into rules that are on the path, or that no sweep can have taken. The view dates each rule, and
//     no sweep takes one within a window of its date. None is decided while a path is broken, so a repair may also use an
//     older rule, once its switch has acknowledged the time of the break, or if the view shows that the path led there.
//  3. A service's spare rules are swept once that window has closed after its last change, and each switch that has one, or could be
//     turned into one, has acknowledged the window's end. Then no such turn is on its way, and by 2 none will be decided.
//
// # Guards
//
// Some flows keep tenants apart, and belong to no path. See [rule.Guard]. A round ends by putting those that a switch lacks ahead of its other steps.
//
// # Withdrawals
//
// Under a policy, every label of a path names the switch whose filter its packets pass. So one test serves for each
// rule: it stays only while the switch that it names has the role. That needs no knowledge of the other switches, nor of
// the plan that the rule was laid under, which a recovery may have lost. Under a policy of several roles, that holds for each leg.
//
// A path that fails the test, or is seen to evade its policy or to break a constraint, is taken away at every hop at once, and none of the three
// rules holds that up. So are an ingress rule that the plan has dropped, and a removed service's rules.
//
// After a recovery, a switch's rules are unknown until it has been surveyed again. A path that leads to such a switch is left
// alone, with all its spare rules, while the links in sight carry it. No path turns into that switch.
package forwarding
