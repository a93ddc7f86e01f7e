# moved-service-drops

It was the cost of the fix of [old-label-passes-for-new](old-label-passes-for-new.md).

**How it shows.** A change of the plan gives a service another last switch. Its traffic is dropped until the new path is ready: two rounds at best, and longer if many [start at once](services-left-out.md).

**Cause.** A moved service takes a new number, so its old rules are a removed service's, and go at once. Its new first rule starts as a drop.

**Fix.** The old path stays until the new one is ready, and one step turns the first rule from the old number to the new. The plan need not know the old number, since the old first rule is where the new one belongs. It stays only if the view shows it whole, under the same policy, and the new ends have a route. So a prefix that passes to a service of another name is treated alike.

**Test.** `TestAServiceThatGetsAnotherLastSwitchDropsNothing` in internal/controller/forwarding.
